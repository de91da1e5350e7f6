# A crash during the upgrade from format 1 stalled the fill

- **Found by** the simulator, with seeds 210005463 and 210009004 at 3c8ef8d. It was not shown on real processes.
- **Symptom.** A host without groups crashed during its first start. No group was created until it was declared lost.
- **Cause.** The first batch replaced the format. Only a later one stored that the directory was
  [no empty one](fill-takes-empty-directory.md).
- **Fix.** The first batch stores both. It costs nothing.
- **Test.** `TestFillTakesNoMigratedDirectoryForAnEmptyOne`.
