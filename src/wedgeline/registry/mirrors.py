"""Loads the records on which every run depends, the membership and the archives, from either of their two copies.

A load skips a damaged record together with the runs that depend on it, and for these records that would be every run.
Nothing else can say what they held. So `BatchQueue.put_record` writes the same value under a second key, the *mirror*,
in the same transaction. Either copy is therefore the whole, current record, and the digest in the head confirms that.
"""

from wedgeline.registry import schema

_ORIGINAL_TYPES = {mirror_type: record_type for record_type, mirror_type in schema.MIRROR_TYPES.items()}


def _is_decodable(value: bytes, record_type: type[schema.Record]) -> bool:
    try:
        schema.decode_stored(value, record_type)
    except Exception:  # Damage can cause any error, and the load of a record without an intact copy reports it.
        return False
    return True


class MirroredRecords:
    """The mirrors that one load has read. Each type of mirror is loaded before the type of its records."""

    def __init__(self) -> None:
        self._mirror_values: dict[bytes, bytes] = {}  # The values are keyed by the key of the mirror.
        self.intact_values: dict[bytes, bytes] = {}  # This maps the key of each damaged copy to the other copy's value.
        self.needs_rewrite = False  # A copy is damaged, or a record of an earlier format has no mirror yet.

    def repair_page(self, record_type: type[schema.Record], values: dict[bytes, bytes]) -> dict[bytes, bytes]:
        """Return the values to load, which are none for a page of mirrors."""
        if record_type in _ORIGINAL_TYPES:
            self._mirror_values |= values
            return {}
        if record_type not in schema.MIRROR_TYPES:
            return values
        for key, value in values.items():
            mirror_key = schema.format_mirror_key(record_type, key)
            if (mirror_value := self._mirror_values.get(mirror_key)) == value:
                continue
            self.needs_rewrite = True
            if mirror_value is not None and _is_decodable(value, record_type):
                self.intact_values[mirror_key] = value
            elif mirror_value is not None and _is_decodable(mirror_value, record_type):
                self.intact_values[key] = mirror_value
        return {key: self.intact_values.get(key, value) for key, value in values.items()}
