# With an authority's earlier and renewed certificates in one file, servers say at random that theirs has expired

Reports: none. Harm: wrong answer. State: fixed.

**Found by** the tester of access.

**How it showed.** After about half of the loads of its files, a sound server was not ready.

**Cause.** The JDK's validator ignores the dates of an anchor, and takes any with the right name and key. We reported the expiry of the one that it took.

**Fix.** `CertificateCheck` tries each authority alone, with each beginning of the chain, and reports the latest expiry.

**Test.** `PeerCertificatesTest.anAuthorityCountsUntilTheLastOfItsCertificatesExpires`.
