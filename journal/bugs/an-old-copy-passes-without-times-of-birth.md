# Without times of birth, an old copy of a data folder passes

Reports: a review of the documents' caveats. Harm: lost data. State: fixed.

**Found by** a search of the manual for hazards under default settings.

**How it showed.** It was reasoned, and not run. A server notices a copied folder by the time of birth of `log-extent`. Where files have none, it compared nothing and said nothing, so a restored folder voted as if it had forgotten nothing.

**Fix.** A store refuses to start there, unless `allow-undetected-copies` is set. A gateway alone holds no replica, and starts anywhere. A time of birth of 0 now counts as none, since some file systems report that. Clusters for trials and tests set the option where they need it, as they must run on any laptop.

We tried Debian's JDK 17.0.15 and Temurin 25, which the image has, on ext4. Both give the time.

**Test.** `ServerConfigTest.aStoreRefusesAFolderWithoutTimesOfBirthUnlessThatIsAllowed`. No test mounts such a file system.
