package dev.hawser.suite;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds the tests of the modules that Maven has built, runs each once, and reports. Nothing is ever run again. */
public final class Suite {
    private static final Pattern MODULE = Pattern.compile("<module>(.+)</module>");
    private static final Path TIMES = Path.of("verify/suite/times.txt");
    private static final int MOST_SHOWN_CHARS = 30_000;

    private final Path root;
    private final int workers;
    private final PrintStream out;
    private final JobQueue queue = new JobQueue();
    private final Times measured = new Times();
    private final List<String> failures = new ArrayList<>();
    private final List<String> skips = new ArrayList<>();
    private final long startNanos = System.nanoTime();
    private int passed;

    Suite(Path root, int workers, PrintStream out) {
        this.root = root;
        this.workers = workers;
        this.out = out;
    }

    /** Takes either {@code --record}, or regular expressions of which a test's module and name must match one. */
    public static void main(String[] arguments) throws Exception {
        boolean records = List.of(arguments).equals(List.of("--record"));
        // A test of real servers keeps several cores busy.
        int workers =
                Integer.getInteger("workers", Math.max(2, Runtime.getRuntime().availableProcessors() / 2));
        var suite = new Suite(Path.of("").toAbsolutePath(), workers, System.out);
        boolean isGreen = suite.run(Pattern.compile(records ? "" : String.join("|", arguments)), Times.read(TIMES));
        suite.measured.write(records ? TIMES : Path.of("target/test-logs/times.txt"));
        System.exit(isGreen ? 0 : 1);
    }

    boolean run(Pattern wanted, Times expected) throws IOException, InterruptedException, ExecutionException {
        inParallel(MODULE.matcher(Files.readString(root.resolve("pom.xml")))
                .results()
                .map(found -> found.group(1))
                .filter(module -> Files.isDirectory(root.resolve(module).resolve("target/test-classes")))
                .<Callable<Boolean>>map(module -> () -> enqueue(module, wanted, expected))
                .toList());
        if (queue.size() == 0) {
            failures.add("No test matches '" + wanted + "'.");
        }
        out.printf("Running %d jobs in %d JVMs.%n", queue.size(), workers);
        inParallel(IntStream.range(0, workers)
                .<Callable<Boolean>>mapToObj(index -> () -> work(index % 2 == 0))
                .toList());

        skips.forEach(skip -> out.println("SKIPPED " + skip));
        failures.forEach(failure -> out.println("FAILED " + failure));
        out.printf("%d passed, %d failed, %d skipped%n", passed, failures.size(), skips.size());
        return failures.isEmpty();
    }

    private void inParallel(List<Callable<Boolean>> tasks) throws InterruptedException, ExecutionException {
        ExecutorService threads = Executors.newFixedThreadPool(workers);
        try {
            for (Future<Boolean> task : threads.invokeAll(tasks)) {
                task.get();
            }
        } finally {
            threads.shutdown();
        }
    }

    private boolean enqueue(String module, Pattern wanted, Times expected) throws IOException {
        try (var worker = new Worker(root, module)) {
            Worker.Report report = worker.list();
            if (!report.all(Worker.FAILED).isEmpty()) {
                note(module, module + " (finding its tests)", report, 0);
            }
            List<TestMethod> methods = report.all(Worker.FOUND).stream()
                    .map(TestMethod::parse)
                    .filter(method ->
                            wanted.matcher(module + " " + method.topClass()).find())
                    .toList();
            queue.add(module, methods, expected);
            return true;
        }
    }

    private boolean work(boolean wantsSimulated) throws IOException {
        Optional<Job> job = queue.take(wantsSimulated, any -> false);
        while (job.isPresent()) {
            try (var worker = new Worker(root, job.get().module())) {
                boolean isClean;
                do {
                    // What a failed test leaves behind must not make the next one fail.
                    isClean = run(worker, job.get());
                    job = queue.take(wantsSimulated, worker::canRun);
                } while (isClean && job.isPresent() && worker.canRun(job.get()));
            }
        }
        return true;
    }

    private boolean run(Worker worker, Job job) throws IOException {
        long jobStartNanos = System.nanoTime();
        Worker.Report report = worker.run(job);
        note(job.module(), job.title(), report, (System.nanoTime() - jobStartNanos) / 1e9);
        return report.all(Worker.FAILED).isEmpty();
    }

    private synchronized void note(String module, String title, Worker.Report report, double seconds)
            throws IOException {
        List<String> failed = report.all(Worker.FAILED);
        passed += report.all(Worker.PASSED).size();
        failed.forEach(test -> failures.add(title + ": " + test));
        report.all(Worker.SKIPPED).forEach(test -> skips.add(title + ": " + test));
        for (String took : report.all(Worker.TOOK)) {
            String[] fields = took.split(" ", 2);
            measured.add(module, fields[1], Double.parseDouble(fields[0]));
        }
        long elapsed = (System.nanoTime() - startNanos) / 1_000_000_000;
        out.printf(
                "%2d:%02d %4d to go  %-6s %5.0f s  %s%n",
                elapsed / 60, elapsed % 60, queue.size(), failed.isEmpty() ? "ok" : "FAILED", seconds, title);

        Path log = root.resolve("target/test-logs").resolve(title.replaceAll("[^\\w-]+", ".") + ".log");
        Files.createDirectories(log.getParent());
        Files.writeString(log, report.output());
        if (!failed.isEmpty()) {
            int from = Math.max(0, report.output().indexOf("FAILED ") - MOST_SHOWN_CHARS / 3);
            out.println(report.output().substring(from, Math.min(report.output().length(), from + MOST_SHOWN_CHARS)));
            out.println("All of its output is in " + log);
        }
    }
}
