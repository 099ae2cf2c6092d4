package dev.hawser.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** An installed JDK. The {@code hawser} script chooses and sets one up by the same rules. */
public record Jdk(Path home, int version) {
    static final String ZGC = "-XX:+UseZGC";

    /**
     * It has one generation, because the generational mode of JDK 25 crashes now and then. See {@code journal/decisions/host/collector.md}. Its control
     * thread would wake a thousand times a second, which costs an idle server about as much as all else that it does.
     */
    static final List<String> SHENANDOAH = List.of(
            "-XX:+UseShenandoahGC",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+UnlockExperimentalVMOptions",
            "-XX:ShenandoahControlIntervalMin=10");

    private static final Pattern VERSION = Pattern.compile("^JAVA_VERSION=\"(\\d+)", Pattern.MULTILINE);

    /** Returns the JDK in {@code HAWSER_JAVA_HOME}, or else the newest in the usual places. */
    public static Jdk newest() {
        var running = new Jdk(
                Path.of(System.getProperty("java.home")), Runtime.version().feature());
        String chosen = System.getenv("HAWSER_JAVA_HOME");
        if (chosen != null) {
            return at(Path.of(chosen)).orElse(running);
        }
        return Stream.of(
                        "/usr/lib/jvm",
                        "/Library/Java/JavaVirtualMachines",
                        System.getProperty("user.home") + "/.sdkman/candidates/java")
                .flatMap(folder -> children(Path.of(folder)).stream())
                .flatMap(home -> at(home).or(() -> at(home.resolve("Contents/Home"))).stream())
                .reduce(running, (best, other) -> other.version > best.version ? other : best);
    }

    public Path tool(String name) {
        return home.resolve("bin").resolve(name);
    }

    /** Returns options for short pauses: generational ZGC where there is one, as pauses decide a commit's tail. */
    List<String> collectorOptions() {
        if (version < 21) {
            return List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10");
        }
        return version < 23 ? List.of(ZGC, "-XX:+ZGenerational") : List.of(ZGC);
    }

    /**
     * Returns options that claim the whole heap at the start, in huge pages, or none if that cannot be had here. ZGC keeps
     * its heap in shared memory, for which Linux mostly has huge pages off. They suit clients: copies of shares are cheap
     * to trace, and their pages live too long for a young generation and too short for an old one.
     */
    public List<String> warmHeapOptions() {
        if (!hasShenandoah() || HugePages.ofThisMachine() == HugePages.NEVER) {
            return List.of();
        }
        var options = new ArrayList<>(SHENANDOAH);
        options.addAll(List.of("-XX:+UseTransparentHugePages", "-XX:InitialRAMPercentage=100", "-XX:+AlwaysPreTouch"));
        return options;
    }

    /** Tells whether there is a Shenandoah with compact headers. Oracle's builds lack that collector. */
    boolean hasShenandoah() {
        return version >= 25 && !read(home.resolve("release")).contains("Oracle");
    }

    public static boolean namesCollector(String option) {
        return option.matches("-XX:\\+Use\\w+GC");
    }

    List<String> commonOptions() {
        var options =
                new ArrayList<>(List.of("-XX:+ExitOnOutOfMemoryError", "-Dio.netty.leakDetection.level=disabled"));
        // ZGC claims its first heap at once, and the default of a big machine takes seconds.
        options.add("-XX:InitialRAMPercentage=0.2");
        if (version >= 23) {
            options.addAll(List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow"));
        }
        return options;
    }

    private static Optional<Jdk> at(Path home) {
        var version = VERSION.matcher(read(home.resolve("release")));
        return version.find() && Files.isExecutable(home.resolve("bin/java"))
                ? Optional.of(new Jdk(home, Integer.parseInt(version.group(1))))
                : Optional.empty();
    }

    /** Returns a file's text, which is empty if it cannot be read. */
    static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException missing) {
            return "";
        }
    }

    private static List<Path> children(Path folder) {
        try (Stream<Path> children = Files.list(folder)) {
            return children.sorted().toList();
        } catch (IOException missing) {
            return List.of();
        }
    }
}
