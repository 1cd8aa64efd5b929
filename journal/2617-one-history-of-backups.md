# 2617: One history of disks and uploads

`BackupHistoryTest` had passed backups directly between two disks, and the uploader's tests had one byte as a home's state.
It now runs the real `BackupUploader` and `HomeStateReader` against the real `BackupCatalog`, driven by the host's own notifications. A quarter of the uploads time out, and before each request up to two earlier ones arrive, late or again.

Seeds 0-39 and the three named ones pass, so it found no bug. Without the catalog's comparison of numbers, all 9 default histories fail.
Each disk is lost only after its uploads are confirmed, and runs are still scripted.
