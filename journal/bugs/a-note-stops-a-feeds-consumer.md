# A note of the library stops a feed's consumer for good

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester who ran the cookbook's consumer on a map whose key is a record, before the release of 0.6.0.

**How it showed.** The first put wrote [the names of the key's parts](a-reordered-key-reads-another-slot.md) into `$keys`. Reading that change as a `Container` threw, so the consumer never acknowledged it, and met it again at each start. TypeScript's sample would have billed the note. Each import leaves such a note in `$imports`.

**Cause.** The notes are entries of ordinary maps, so that servers need not know them. Those of leases always were, but only a program that takes a lease gets one.

**Fix.** Both clients leave the two maps out of a commit's changes, and so do the commands and HTTP, which use Java's. Backups and `snapshotAt` read the stored records, and keep the notes. Leaving them out on the servers would also have covered 0.5.0's clients, but a continuous backup reads the same pages, and needs them.

**Cost.** None. Since 0.7.0, gateways [leave them out for consumers of 0.5.0](the-code-of-0-5-0-keeps-three-wrong-answers.md).

**Test.** `NotesInFeedsTest`, and "a consumer is not given the library's notes" in `feed.test.ts`.
