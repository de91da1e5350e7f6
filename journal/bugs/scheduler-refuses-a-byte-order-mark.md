# The scheduler refused a JSON body with a byte-order mark

- **Found by:** a model that reviewed the handling of input.
- **Symptom:** A body from a file with that mark got 400 and "invalid character".
- **Cause:** `encoding/json` does not skip it.
- **Fix:** `decodeBody` does. A spec is raw bytes, and keeps its mark.
- **Cost:** None.
- **Test:** `TestHTTPAPI`.
