# Noticing that a format has changed

**Status: partly replaced.** `FormatsTest` still notices a change. Releases now open old folders ([saved-folders](../verify/saved-folders.md)) and run beside the one before ([rolling-upgrades](../cluster/rolling-upgrades.md)).

## The problem

Between 0.1.0 and 0.2.0 the versions of the directory's file, the checkpoints and the messages between servers were raised. Two were not, and only comparing the sources showed it:

- **Clients.** Gateways had two new messages, and a doubt had a new field, all under version 1. An old client would have been welcomed, and have failed later, at its first hot key or parked commit.
- **The log** had two new commands under the same version. That did no harm only because the directory's file is read first.

## Options

| | Would have caught these | Cost |
|---|---|---|
| Hand-written vectors, as for the clients' messages | Only if somebody adds a vector. There were vectors, and they were updated without the version | A vector for each of about 70 kinds |
| A data folder of the last release, checked in | No: the new code reads the old commands well | Binary files |
| A hash of the encoders' sources | Yes | Fails on every renaming, so people would learn to paste the new hash |
| **A hash of what the encoders write, for values made from the records' declarations** | Yes | Reflection in a test |

Only the last was built. `FormatsTest` makes 2,000 values of each family of messages, runs a short script on a group for its feed and checkpoint, and holds the checksums to
[format-versions.txt](../../../docs/format-versions.txt). On its first day it noticed two changes to messages that were made in parallel.

It does not see a change of meaning in the same bytes, the framing of a checkpoint's blocks, of a backup's records or of the directory's file, the mesh's own tags, or how collections lay out their keys
(`object-vectors.json` holds those).

## Tried with the real 0.1.0

`drill/run … upgrade` builds nothing itself: it was given the archive of the tag. Each release refused the other's client, server and data folder with a message that names both versions, and
left the folder as it was. A backup by 0.1.0, of 66,801 objects, was restored by 0.2.0. Four shares, with maps, a list and a counter, read the same as before, and the benchmark's audit of all of them found nothing.

We did not make 0.2.0 read old folders or talk to old servers. Nobody runs 0.1.0 who cannot stop it, and code for two formats would need testing in every mixture.
