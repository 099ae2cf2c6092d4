# The chart gives its servers no zones, and more history than their volumes hold

Reports: issue 78. Harm: broken promise. State: fixed.

**Found by** a review of the manual's caveats, and the list of promises.

**How it showed.** With more servers than replicas, one zone could hold two replicas of a group. And the default volume has 20 GiB, while the history may take 32.

**Fix.** A server's `zone` is its pod's label `topology.kubernetes.io/zone`. Its `history.size` is what the volume leaves beside four times the most data and 2 GiB, and at least a tenth of it, unless the settings name one.

**What is left.** Kubernetes gives pods that label since 1.35. To read it from the node would need a role on the whole of Kubernetes.

**Cost.** With the defaults, the history has 14 GiB.

**Test.** `ChartTest.theHistoryFitsIntoTheVolumeAndTheServerLearnsItsZone`.
