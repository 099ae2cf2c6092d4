# What belongs together in a bulk copy

**Status: partly replaced.** Loading lists and queues in pieces gave way to [closed-shares](closed-shares.md).

Imports and restores wrote objects in the order of their keys, and cut them into transactions by size. But a list's element is three objects, a lease is two, and a queue's items depend on each other's order.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A lease | Each loader writes the note and the entry in one commit, with a new token, if the key is free | Leaving out both frees the key up to a day sooner, but the copy then lacks confirmed data |
| Where the token changes | When loading | Changing it in exports and backups would not cover older files |
| A large list or queue | The first transaction decides for all of it, and the pieces follow one by one | One commit is limited to 32 MB, and to 2 MB in a full cluster |
| An application's element in a list that has been begun | It stays, and the rest is inserted around it | Stopping would leave `--keep-existing` with half of the file and exit 0 |
| A list in a whole restore | In the order of its keys, as before | Nobody can see the cluster until the restore has ended |

[Closed shares](closed-shares.md) have since replaced the loading of lists and queues in pieces. Until then:
`ShareLoader` has the one switch over the kinds of collection. `ShareLoaderTest` loses each transaction of a load in turn, and writes just before each.

By its items alone, an interrupted import cannot be told from the finished import of a shorter file. So it [leaves a note](../../bugs/an-append-keeps-an-import-from-finishing.md) in the share until a large list or queue is whole.
