# The Python worker took a spec that is not UTF-8 for a deletion

- **Found by:** a model that reviewed the handling of input.
- **Symptom:** For a spec in Windows-1252, `examples/push/worker.py` printed an event with empty data, which means a deletion.
- **Cause:** It ignored `data_base64`, and `key_base64` too.
- **Fix:** It decodes both, and yields and prints bytes, as the Go worker does.
- **Cost:** None.
- **Test:** `TestPythonWorkerGetsItsAssignmentsAfterTheLossOfAHost`.
