# `RunStatus` is grouped by topic, and stays flat

`RunStatus` had grown to 125 fields in the order of their addition, so related ones were 100 lines apart.

| Option | Verdict |
|---|---|
| Nested structs, such as `status.archive.is_exported`, with a property for each documented name | Not built. The manual of every release has named `protocol/status.py` as the definition of the fields, so all 125 are documented, in Python and as keys of `--json`. Each would be declared twice, and JSON would need a flattening step |
| One base class for each topic | Not built. A msgspec struct cannot have two bases with fields, so the topics would form a chain of fourteen classes with no meaning in its order |
| Fourteen sections in one struct | Chosen. No name, type or encoding changes. The struct is as large as before |
