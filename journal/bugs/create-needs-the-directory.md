# `create` of a share that exists fails while the directory has no leader

Reports: none. Harm: broken promise. State: fixed.

**Found by** the independent checker of the promises.

**How it showed.** In the check of the promises, two of the directory's three voters were killed. `create` of a share in a healthy group then failed after 10 s, so no sample program could start.

**Cause.** The fix of [late orders](late-orders.md) has every `create` read the latest directory, so that no deletion whose caller has given up strikes what it returns. Such a deletion may lie in a log whose majority is down.

**Fix.** A ticket to delete a share is given only once the share's group has logged the version of the directory that it is drawn from. A group keeps only the highest.
If the directory has not answered a `Keep` within 0.3 s, the gateway also goes by its own copy. That must have each share without the note of a deletion, and each group must vouch through its log that it has logged no later version, and that the share has not left it since.
Then every ticket for the share is of that version or an earlier one. Each was drawn from a version with a note, and only an order that makes it lapse takes a note away.
A force may take a version from a group's log. A forced group reads the directory before it serves, and now logs that version.

**Cost.** A deletion takes one more entry in the share's group, and **cannot begin while that group is down**. Before, it began, and finished when the group was back.
Without the directory, `create` takes 0.3 s longer. It still fails for a share whose deletion has been asked for and not called off, since only the directory can decide that. A share whose move the directory has not seen end was [mended later](find-needs-the-directory.md).
It also fails for a group's shares if the version that the group has logged was lost to all running servers, until the directory is forced.
`NoteDeletion`, `Vouch` and `Agreed` between servers are new, and a group's log and checkpoint have changed.

**Test.** `LateOrdersTest.withoutTheDirectoryAShareThatExistsCanBeCreated`, which failed before the fix. The stories after it hold each condition, and fail if that is taken out: the note in the copy, the version, the move, the force, and the order of note and ticket. The first reproduction, on real servers, no longer shows.

**Review.** A second person read the argument against moves, called-off moves, deposed leaders and forced groups, and found no hole there. It broke after a force of the directory, which uses versions again: a gateway that still had the lost history had a higher version than a new ticket, so a group vouched for a share whose deletion had begun.
Groups now compare the number of forces first. A force may also lose a move, so that the ticket is noted in another group. So the question carries the directory's bookmark, and a leader of another history ignores it.
`ForkedDirectoryTest.aGroupDoesNotVouchForAHistoryThatAForceHasLost` failed before each of these changes, though the second alone now passes it. It asks that gateway directly, as the story's own process had left it by then.
Two further suspicions proved true, and are mended: [a force that has lost a move](a-share-is-deleted-in-the-group-that-it-has-left.md), and [a group on old disks](old-disks-vouch-for-a-share-that-is-being-deleted.md).

A tester only read the comparison of forces and the bookmark, and found no fault.
