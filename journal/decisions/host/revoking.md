# Revoking tokens and keys

**Status: current.** [revoking-without-the-directory](revoking-without-the-directory.md) extends it.

A review found that nothing ended a session before its token expired, not even withdrawing the key that had signed it.

**Where revocations live.** A file on each gateway would need copying to all of them, and a list at the issuer is offered by few providers. The directory already reaches every gateway within a tick, and outlasts restarts and recovery. Each of its versions carries the whole list, so the list is limited to 4,096.

**What revoking a subject means.** Identity providers mostly revoke the tokens issued until now. But our clients fetch a new token by themselves, so the session would be back within a second wherever the issuer still knows the subject. The default therefore refuses future tokens too, and `--issued-before` gives the other meaning.

**What names a token.** A hash of the whole token would not do. The bearer of an ECDSA signature can compute a second valid one, and Base64 has spare bits. The fingerprint covers only what is signed.

**Noticing a withdrawn key.** Checking every session's token again costs a millisecond each, and 10,000 sessions would overflow the checkers' queue. A session remembers the key that verified its token instead, and looks it up in a set at each tick.
Nothing pushes a key set, so two seconds need a poll each second. That is 20 requests a second from the port's gateways, where they made one every 15 s. A server that has never been shown a token makes none. The poll replaced the library's cache, which blocked a check whenever it had lapsed.

**Certificates.** Watching the folder misses Kubernetes' swapped links and network file systems, so the three files are read each second. The JDK accepts a key that is not the certificate's. A handshake of the server with itself finds that for any kind of key, and a missing purpose too.
