package dev.hawser.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.Hawser;
import dev.hawser.SharedMap;
import java.io.File;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A closed connection leaves no thread behind, and nothing on the threads that have used it. */
class UndeployingTest {
    @Test
    @Timeout(300)
    void theClassesOfAnApplicationThatHasClosedItsConnectionAreUnloaded() throws Exception {
        try (TestCluster cluster = TestCluster.start()) {
            // The JDK's own caches hold classes softly, so the host needs a JVM that clears those at once.
            Process host = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx128m",
                            "-XX:SoftRefLRUPolicyMSPerMB=0",
                            "-cp",
                            System.getProperty("java.class.path"),
                            Host.class.getName(),
                            cluster.addresses())
                    .redirectErrorStream(true)
                    .start();

            String output = new String(host.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

            assertThat(host.waitFor()).as(output).isZero();
        }
    }

    /** Runs the application with a class loader of its own, on a thread that outlives it, as a servlet container does. */
    static final class Host {
        private Host() {}

        public static void main(String[] arguments) throws Exception {
            WeakReference<ClassLoader> loader = deployAndUndeploy(arguments[0]);
            // Java 17 itself keeps the last record class whose equals or hashCode it has linked, so another must
            // follow.
            var next = new FutureTask<>(() -> deployAndUndeploy(arguments[0]));
            new Thread(next).start();
            next.get();
            for (int tries = 0; tries < 240 && loader.get() != null; tries++) {
                Thread.sleep(500);
                System.gc();
            }
            System.exit(loader.get() == null ? 0 : 1);
        }

        private static WeakReference<ClassLoader> deployAndUndeploy(String addresses) throws Exception {
            List<URL> jars = new ArrayList<>();
            for (String jar : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
                jars.add(Path.of(jar).toUri().toURL());
            }
            try (var loader = new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
                loader.loadClass(Application.class.getName())
                        .getMethod("run", String.class)
                        .invoke(null, addresses);
                return new WeakReference<>(loader);
            }
        }
    }

    public static final class Application {
        record Box(String number) {}

        private Application() {}

        public static void run(String addresses) throws Exception {
            try (Hawser hawser = Hawser.connect(addresses)) {
                SharedMap<String, Box> slots = hawser.create("yard").map("slots", Box.class);
                hawser.watch((snapshot, changes) -> slots.changes(changes));
                hawser.run(tx -> slots.put(tx, "A", new Box("M")));
                hawser.runAsync(tx -> slots.put(tx, "B", slots.require(tx, "A")))
                        .join();
                hawser.run(tx -> slots.delete(tx, "A"));
            }
        }
    }
}
