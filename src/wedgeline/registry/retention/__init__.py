"""Decides when the receivers may give up the last copy of a record: by release, discard or the deletion of its run."""
