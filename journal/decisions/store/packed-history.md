# Fewer bytes for the history and the checkpoints

**Status: current.** It changes how [history](history.md)'s blocks lie in their files, and nothing about what they hold.

## The problem

At full `peak` on real machines, each store wrote about 80 MB/s to the disk that every commit waits for. The goal is 40, and the prototype writes 11.
The history was 34 of those, or 560 bytes a commit, since a record has the whole object before each change. A checkpoint of 800 MB every 24 s was 33 more, and the log about 15.
