# A client moved to another cluster

- **Found by:** a model that tested the clients.
- **Symptom:** A host of another cluster took over a seed's address. A running client moved to that cluster for good,
  and its writes were acknowledged there.
- **Cause:** Each endpoint had its own expected cluster id. Seeds and configured addresses had none, and a lookup
  overwrote the others'.
- **Fix:** The client keeps the cluster id of its first handshake, and every later handshake must repeat it.
- **Cost:** A client must be created again for a cluster with a new id. A client whose very first connection reaches
  another cluster cannot know that; TLS prevents it.
- **Tests:** `TestClientStaysInTheClusterOfItsFirstConnection`.
