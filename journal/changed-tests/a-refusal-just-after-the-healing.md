# The judge of a recovery allows for a leader's next word

Seed 770259 failed on `66b4e98b2` and later. A group had been silenced for 6 s, so its leader had said that it lacks the keepers. The judge demanded a commit 25 ms after the healing, and the gateway refused it on that word.

The judge took the auditor's open as proof that the gateway hears all again. That shows nothing of a leader's keepers, of which a gateway learns with the next announcement.

| Judge | Change | How strict it is |
|---|---|---|
| `Recovery.commitEverything` | In the first 120 ms after the healing, it allows one refusal for want of keepers, as it did for a share that is moving | Less, by that one refusal. It then demands the commit, and any other refusal still fails the seed |
