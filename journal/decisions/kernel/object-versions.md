# What an object's version is

**Status: current.**

## The problem

A form, or an HTTP `If-Match`, needs to say "only if unchanged since I showed it". The form may come back to another process, whose copy may be older or newer
than the one that showed it. A process's copy holds only each object's bytes, so there was no version to read.

## Options

None was measured. They differ in what they would have to store.

- **The time of the object's last commit.** It is ordered, and it tells a change that was undone from no change. But every copy, frame and backup would carry
  it for every object, also in applications that never ask.
- **A version field that the library writes.** Blind writes and older programs would not raise it.
- **A digest of the object's bytes, checked by a new kind of guard.** This needs no read, but it changes the wire format and has leaders hash objects of up to a megabyte.
- **A digest, compared in the client, with the key counted as read.** Chosen. No server and no format changes.

If the client finds another version than the one it was given, its own copy may be what is stale. So it does not decide. It sends the read with two guards that cannot both hold,
as `update` already does. The leader checks reads first: a stale read makes the body run again, and a current one ends as `GUARD_FAILED`.
`ObjectVersionTest.aVersionThatIsNewerThanTheCopyPasses` holds the leader to that order.

## What it costs

An object that is changed and changed back has its old version again. HTTP defines a strong `ETag` in the same way, and a form that shows the current contents loses nobody's update.
A program that must notice every write needs a counter in the object. The TypeScript client gained its first dependency, because the browser's own SHA-256 is asynchronous and a body cannot wait.
