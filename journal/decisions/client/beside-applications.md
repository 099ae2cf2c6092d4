# Running beside an application's own libraries

**Status: current.**

## The problem

A Spring Boot application decides the versions of Netty and Micrometer for everything in it. On Boot 3.5 the client failed at its start, because its event loop extends a class that is new in Netty 4.2.
The metrics jar failed after every transaction, because it had been compiled against a method of a newer Micrometer.

## Options for Netty

None was measured for speed.

- **Shade Netty into the client's jar.** This is the usual answer, and no application's version can then matter. But the test cluster runs servers in the application's process, so the
  server and `net` would have to be shaded alike. Native libraries need renaming, the module descriptors are lost, and a shaded jar exists only after `package`, so most tests would run other code than ships.
- **Write the client's sockets without Netty.** That would be our own TLS handling, to maintain for ever.
- **Run on both versions.** Chosen. Of 159 references to Netty's members in `net`, `host` and `launch`, four do not resolve against 4.1, and all four belong to the event loop.
  On 4.1, `NettyLoop` takes a plain NIO loop instead. Servers ship with 4.2, and are unchanged.

The first try still failed on 4.1: `NioEventLoopGroup.next()` has a narrower return type in 4.2, which the compiler wrote into the call. Source that suits both versions is not enough, so the example service is
really run on both, with TLS and through a failover.

A classpath with Netty 4.1.100 beside our 4.2 epoll jars, as Maven makes for an application that has no BOM, was tried once by hand over TLS, and worked. So did WebFlux on Boot 3.5.

## Micrometer

`hawser-metrics` is now compiled and tested against 1.13, and leaves the version to the application. Its 12 references also resolve against 1.9.17 and 1.18.0. That was checked once, by reflection.

## Spring's empty 200

Spring MVC takes an exception for a web client that went away, and answers 200, if its class has one of five simple names, or if its message has "broken pipe" or "connection reset by peer".
`AbortedException` was one of the names, and no other class of ours is. Reading the list showed the second way in: a refusal quoted the operating system's words for a lost connection to a gateway.
Those words are now replaced where the socket's failure is described.

## Testing on two versions of Boot

The example has two POMs over one set of sources, each with Boot's own parent, and both are modules of the build. They so get Hawser's jars from the same run, with nothing installed and no second Maven started.
