# An emptied server joins a recovered cluster

Reports: K10. Harm: broken promise. State: fixed.

**Found by** the simulation, in seed 1052008036 of 0.4.0.

**How it showed.** The judge said that server 3 had joined the wrong cluster.

**Cause.** The judge was wrong, and the failing power played no part. Server 3 had started on an empty disk while it was cut off, so it never learned of the old cluster. Its seeds were then recovered. It joined their cluster as a new server, with no data, as the operations guide says that an empty server does. The judge held each process to the cluster that existed when the process started.

**Fix.** A process that started on an empty disk may also join the present cluster. One that started with any data is judged as before. The product is unchanged.

**Test.** `RecoverTest.anEmptyServerThatWasStartedBeforeARecoveryJoinsTheNewClusterAsANewcomer` in the simulation.
