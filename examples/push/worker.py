"""A worker of examples/push that needs only Python's standard library.

Usage: worker.py WORKER ADDRESS...
"""

import base64
import http.client
import itertools
import json
import sys
import time
import urllib.error
import urllib.parse
import urllib.request

SILENCE_TIMEOUT_SECONDS = 3
RETRY_DELAY_SECONDS = 0.1


def decode_field(content, name):
    """Returns the bytes of an event's key or data. Those that are not UTF-8 arrive in the field NAME_base64."""
    if name + "_base64" in content:
        return base64.b64decode(content[name + "_base64"])
    return content.get(name, "").encode()


def watch_events(addresses, group, prefix):
    """Yields (kind, key, data) as bytes for each event, and continues on the next address after a failure."""
    cursor = ""
    query = urllib.parse.urlencode({"prefix": prefix})
    for address in itertools.cycle(addresses):
        url = f"http://{address}/v1/groups/{group}/events?{query}"
        try:
            request = urllib.request.Request(url, headers={"Last-Event-ID": cursor})
            with urllib.request.urlopen(request, timeout=SILENCE_TIMEOUT_SECONDS) as response:
                fields = {}
                for line in response:
                    if line != b"\n":
                        name, _, value = line.decode(errors="replace").partition(":")
                        fields[name] = value.strip()
                        continue
                    cursor = fields.get("id", cursor)
                    if "event" in fields:
                        content = json.loads(fields["data"])
                        yield fields["event"].encode(), decode_field(content, "key"), decode_field(content, "data")
                    fields = {}
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503):
                sys.exit(f"GET {url}: status {error.code}: {error.read().decode()}")
        except (OSError, http.client.HTTPException) as error:
            print(f"GET {url}: {error}", file=sys.stderr)
        time.sleep(RETRY_DELAY_SECONDS)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    for event in watch_events(sys.argv[2:], 1, sys.argv[1] + "/"):
        sys.stdout.buffer.write(b" ".join(event) + b"\n")
        sys.stdout.buffer.flush()
