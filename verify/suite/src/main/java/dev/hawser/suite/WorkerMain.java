package dev.hawser.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.LauncherDiscoveryRequest;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * The other end of a {@link Worker}, with one module's class path and folder. It reads an order from each line of its
 * input, and answers in marked lines of its output, between whatever the tests print.
 */
final class WorkerMain {
    /** How many cases a method has is not known before it runs, so a part names all of its cases up to this. */
    private static final int MOST_CASES = 20_000;

    private static final Path CLASSES = Path.of("target/test-classes");
    private static final PrintStream OUT = System.out;

    private WorkerMain() {}

    public static void main(String[] arguments) throws IOException, ClassNotFoundException {
        var orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        System.setIn(InputStream.nullInputStream());
        Launcher launcher = LauncherFactory.create();
        for (String order = orders.readLine(); order != null; order = orders.readLine()) {
            if (order.equals(Worker.LIST)) {
                list(launcher);
            } else {
                List<String> fields = List.of(order.split("\t", -1));
                int firstCase = Integer.parseInt(fields.get(0));
                int caseStep = Integer.parseInt(fields.get(1));
                List<DiscoverySelector> selectors = fields.stream()
                        .skip(2)
                        .map(test -> select(test, firstCase, caseStep))
                        .toList();
                runOnAThreadOfItsOwn(() -> launcher.execute(request(selectors), new Reporter()));
            }
            answer(Worker.DONE, "");
        }
        System.exit(0);
    }

    /** A thread keeps its last call to each connection until that ends, and with it a whole simulated cluster that a test has left running. */
    private static void runOnAThreadOfItsOwn(Runnable job) {
        CompletableFuture.runAsync(job, task -> new Thread(task, "job").start()).join();
    }

    /** JUnit's search passes over a class that it cannot load, and says nothing. Here that ends the JVM, which fails the run. */
    private static void loadTestClasses() throws IOException, ClassNotFoundException {
        try (Stream<Path> files = Files.find(
                CLASSES, Integer.MAX_VALUE, (file, any) -> file.toString().endsWith("Test.class"))) {
            for (Path file : files.toList()) {
                String name = CLASSES.relativize(file)
                        .toString()
                        .replaceFirst("\\.class$", "")
                        .replace(File.separatorChar, '.');
                var unused = Class.forName(name, false, WorkerMain.class.getClassLoader())
                        .getDeclaredMethods();
            }
        }
    }

    private static void list(Launcher launcher) throws IOException, ClassNotFoundException {
        loadTestClasses();
        TestPlan plan = launcher.discover(request(DiscoverySelectors.selectClasspathRoots(Set.of(CLASSES))));
        for (TestIdentifier engine : plan.getRoots()) {
            for (TestIdentifier top : plan.getChildren(engine)) {
                for (TestIdentifier test : plan.getDescendants(top)) {
                    if (test.getSource().orElse(null) instanceof MethodSource method) {
                        boolean isOrdered = Arrays.stream(method.getJavaClass().getAnnotations())
                                .anyMatch(
                                        mark -> mark.annotationType().getName().endsWith(".TestMethodOrder"));
                        var found = new TestMethod(
                                top.getLegacyReportingName(), nameOf(method), test.isContainer(), isOrdered);
                        answer(Worker.FOUND, found.toLine());
                    }
                }
            }
        }
    }

    private static DiscoverySelector select(String test, int firstCase, int caseStep) {
        DiscoverySelector whole =
                test.contains("#") ? DiscoverySelectors.selectMethod(test) : DiscoverySelectors.selectClass(test);
        IntStream cases = IntStream.iterate(firstCase, index -> index < MOST_CASES, index -> index + caseStep);
        return caseStep == 1 ? whole : DiscoverySelectors.selectIteration(whole, cases.toArray());
    }

    private static LauncherDiscoveryRequest request(List<? extends DiscoverySelector> selectors) {
        return LauncherDiscoveryRequestBuilder.request().selectors(selectors).build();
    }

    private static String nameOf(MethodSource method) {
        return "%s#%s(%s)".formatted(method.getClassName(), method.getMethodName(), method.getMethodParameterTypes());
    }

    private static void answer(String kind, String text) {
        OUT.print(Worker.MARK + kind + " " + text.replace('\n', ' ') + "\n");
        OUT.flush();
    }

    private static final class Reporter implements TestExecutionListener {
        private final Map<TestIdentifier, Long> startNanos = new ConcurrentHashMap<>();

        @Override
        public void testPlanExecutionStarted(TestPlan plan) {
            if (!plan.containsTests()) {
                answer(Worker.FAILED, "JUnit finds no test of that name");
            }
        }

        @Override
        public void executionStarted(TestIdentifier test) {
            startNanos.put(test, System.nanoTime());
        }

        @Override
        public void executionSkipped(TestIdentifier test, String reason) {
            answer(Worker.SKIPPED, title(test) + ": " + reason);
        }

        @Override
        public void executionFinished(TestIdentifier test, TestExecutionResult result) {
            String cause = result.getThrowable().map(Throwable::getMessage).orElse("");
            switch (result.getStatus()) {
                case SUCCESSFUL -> {
                    if (test.isTest()) {
                        answer(Worker.PASSED, title(test));
                    }
                }
                case ABORTED -> answer(Worker.SKIPPED, title(test) + ": " + cause);
                case FAILED -> {
                    answer(Worker.FAILED, title(test));
                    result.getThrowable().ifPresent(failure -> failure.printStackTrace(OUT));
                }
            }
            if (test.isTest() && test.getSource().orElse(null) instanceof MethodSource method) {
                double seconds = (System.nanoTime() - startNanos.getOrDefault(test, System.nanoTime())) / 1e9;
                answer(Worker.TOOK, seconds + " " + nameOf(method));
            }
        }

        private static String title(TestIdentifier test) {
            String name = test.getLegacyReportingName();
            String shown = test.getDisplayName();
            return name.endsWith("]") ? name + " " + shown.substring(0, Math.min(shown.length(), 100)) : name;
        }
    }
}
