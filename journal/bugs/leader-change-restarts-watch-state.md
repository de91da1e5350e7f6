# Each leader change restarted a remote watch's state

Found by a model that tested watches. With a transfer every 2 s, a watch whose client also read had not synced after a minute.

**Cause.** The client closed its connection to the former leader as surplus, and took every watch for movable. One that has no cursor yet starts over.

**Fix.** A watch keeps its connection until its caller has taken the whole state.

**Cost.** That connection then stays until the client next uses or needs it.

**Test.** `TestLeaderChangesDoNotRestartTheStateOfAWatch`.
