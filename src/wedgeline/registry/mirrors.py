"""Loads the records on which every run depends, the membership and the archives, from either of their two copies.

A load skips a damaged record together with the runs that depend on it, and for these records that would be every run.
Nothing else can say what they held. So `BatchQueue.put_record` writes the same value under a second key, the *mirror*,
in the same transaction. Either copy is therefore the whole, current record, and the digest in the head confirms that.
No such record is ever deleted, so a copy that is absent has a damaged key.
"""

from wedgeline.registry import schema

_ORIGINAL_TYPES = {mirror_type: record_type for record_type, mirror_type in schema.MIRROR_TYPES.items()}
FIRST_MIRRORED_VERSION = 7


def _decode_key(value: bytes, record_type: type[schema.Record]) -> bytes | None:
    """Return the key under which `value` was written, or None if `value` is damaged."""
    try:
        return schema.decode_stored(value, record_type).key
    except Exception:  # Damage can cause any error, and the load of a record without an intact copy reports it.
        return None


class MirroredRecords:
    """The mirrors that one load has read. Each type of mirror is loaded before the type of its records."""

    def __init__(self) -> None:
        # These mirrors await their records. The values are keyed by the key of the mirror.
        self._mirror_values: dict[bytes, bytes] = {}
        # This maps the key of each damaged or absent copy to the other copy's value, and each damaged key to None.
        self.intact_values: dict[bytes, bytes | None] = {}
        self.needs_rewrite = False  # A copy is damaged, or a record of an earlier format has no mirror yet.

    def repair_page(
        self, record_type: type[schema.Record], values: dict[bytes, bytes], is_last_page: bool
    ) -> dict[bytes, bytes]:
        """Return the values to load, which are none for a page of mirrors."""
        if record_type in _ORIGINAL_TYPES:
            self._mirror_values |= self._omit_damaged_keys(record_type, values)
            return {}
        if record_type not in schema.MIRROR_TYPES:
            return values
        values = self._omit_damaged_keys(record_type, values)
        for key, value in values.items():
            mirror_key = schema.format_mirror_key(record_type, key)
            if (mirror_value := self._mirror_values.pop(mirror_key, None)) == value:
                continue
            self.needs_rewrite = True
            if _decode_key(value, record_type):
                if mirror_value is not None or value[0] >= FIRST_MIRRORED_VERSION:
                    self.intact_values[mirror_key] = value
            elif mirror_value is not None and _decode_key(mirror_value, record_type):
                self.intact_values[key] = values[key] = mirror_value
        for mirror_key, value in self._mirror_values.items() if is_last_page else ():
            is_of_type = mirror_key.startswith(schema.MIRROR_TYPES[record_type].format_key())
            if is_of_type and (absent_key := _decode_key(value, record_type)):
                self.intact_values[absent_key] = values[absent_key] = value
                self.needs_rewrite = True
        return dict(sorted(values.items()))

    def _omit_damaged_keys(self, record_type: type[schema.Record], values: dict[bytes, bytes]) -> dict[bytes, bytes]:
        damaged_keys = [key for key, value in values.items() if _decode_key(value, record_type) not in (None, key)]
        self.intact_values |= dict.fromkeys(damaged_keys)
        self.needs_rewrite |= bool(damaged_keys)
        return {key: value for key, value in values.items() if key not in damaged_keys}
