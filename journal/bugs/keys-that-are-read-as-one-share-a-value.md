# An old Java program gives one value to all the keys of a nested map that it reads as equal

Reports: none. Harm: lost data. State: fixed.

**Found by** a tester of the clients.

**How it showed.** The keys of a nested map differed only in a new field, constant or choice. An old program moved the record or edited another field, and one container was then in two slots, and the other in none.

**Cause.** The entries were read as one, and its value was written under each of their keys.

**Fix.** The first such entry is shown, with its own key and value. The others are hidden and kept. Removing the key is refused, as it would drop values unseen. Since the review below, so is a change of its value, as the program may mean any of them. A key that was read elsewhere brings its own unknown parts, as an element of a set does.
TypeScript reads each key whole, as an object of its own, and has no such fault.

**Cost.** An old program cannot remove such a key, or change its value. It used to be shown the last value, and is now shown the first.

**Test.** In `VersionsTest`: `entriesOfANestedMapWhoseKeysAreReadAsOneKeepTheirOwnValues` and the two tests after it. All failed before the fix. The tester's cases no longer show it on a real server.

**Review.** A tester ran it on real servers. Random edits of maps with record keys, with one version of the types, were all right. But when an old program put a value under a key that it had read from another field, and that was the second of two keys read as one, the value replaced that of the first, without an error.

**Review.** A tester reran those cases on a real server, and they are refused. So is, since a second repair, giving the second key the value that the first has, which had done nothing. Edits beside such a key commit and keep its entries, also if the map is rebuilt.
