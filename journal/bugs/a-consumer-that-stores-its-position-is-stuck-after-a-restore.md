# A consumer that stores its position is stuck after a restore

Reports: issue 78. Harm: broken promise. State: fixed.

**Found by** the tester of a customer's service.

**How it showed.** After the printed steps for a lost site, the PostgreSQL mirror failed at every start, and named no position. It also could not take a token, read the backup's commits, or undo its rows by the time that the command names.

**Cause.** `seek` refused the old cluster's position before the cluster was asked.

**Fix.** A consumer that has come with a restore stays where it is when it seeks or acknowledges another cluster's position. Its next read then names the start of the new history, in Java, TypeScript, HTTP and the commands. Any other consumer still refuses such a position, so that one which is pointed at the wrong cluster is not invited to accept a gap. The mirror takes an authority and a token, reads the lines of `hawser changes`, and stores each commit's cluster time.

**Cost.** A database of the earlier mirror needs `ALTER TABLE moves ADD cluster_time bigint`.

**Test.** `LostSiteMirrorTest` follows the steps on a secured cluster, with a mirror that is behind and one that is ahead. Also `LostSiteTest`, and "a restored consumer that seeks its old position" in `feed.test.ts`.
