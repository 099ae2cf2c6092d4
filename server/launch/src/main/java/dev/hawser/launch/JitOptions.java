package dev.hawser.launch;

import java.util.List;

/**
 * How the JVM of a server, or of a benchmark's driver, compiles. By default it inlines so deeply that each first meeting with a new case, as in a failover or
 * an overload, throws large units away. Compiling them again takes several cores for seconds, just when none is to spare.
 * Smaller units take under half the work, and we measured them no slower. See {@code journal/decisions/host/compiler.md}.
 */
public final class JitOptions {
    /** They go before an operator's own options, which then win. */
    public static final List<String> SMALL_UNITS =
            List.of("-XX:FreqInlineSize=120", "-XX:InlineSmallCode=1000", "-XX:MaxInlineLevel=9");

    private JitOptions() {}
}
