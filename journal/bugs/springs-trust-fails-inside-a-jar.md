# Spring's `hawser.trust` cannot name a file inside the application's jar

Reports: none. Harm: broken promise. State: fixed.

**Found by** a tester who built an executable jar with `hawser.trust=classpath:ca.pem`.

**Cause.** The property was a `File`, and an entry of a jar is none.

**Fix.** It is now a location, which Spring Boot resolves. The builder takes a path, so an entry of a jar is copied to a temporary file.

**Cost.** Such an application needs a temporary folder that it may write.

**Test.** `HawserAutoConfigurationTest.theAuthorityMayLieInsideTheApplicationsJar` fails without the fix.
