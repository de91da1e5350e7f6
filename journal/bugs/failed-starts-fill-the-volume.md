# Each failed start added a segment file

- **Found by** a model that tested the core.
- **Symptom.** A host whose port was taken was restarted in a loop. After 326 starts its volume was full, and it never started again.
- **Cause.** Every start copies the last frame into a new segment. The file of the previous copy became a spare only after that
  write, because the newest copy might not be durable, so no start reused a file.
- **Fix.** If the progress marker names the last frame and its segment, that copy is durable, and superseded files are reused at once.
- **Cost.** None. A start that is killed between the copy and the marker's rename can still add a file, which later starts reuse.
- **Test.** `TestRepeatedOpenWithoutWritesReusesFiles`.
