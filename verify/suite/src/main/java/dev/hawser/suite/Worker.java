package dev.hawser.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A JVM that lists and runs the tests of one module, one job after another. One thread owns it. */
final class Worker implements AutoCloseable {
    static final String MARK = "@@hawser-suite ";
    static final String LIST = "list";
    static final String FOUND = "found";
    static final String PASSED = "passed";
    static final String FAILED = "failed";
    static final String SKIPPED = "skipped";
    static final String TOOK = "took";
    static final String DONE = "done";

    /** Only a job that hangs gets here, even on a small machine. */
    private static final int LIMIT_MINUTES = 30;

    private final String module;
    private final Process process;
    private final Writer orders;
    private final BufferedReader output;
    private final Set<String> usedClasses = new HashSet<>();

    /** What a worker has said about one order. The output has the failures between the lines that the tests printed. */
    record Report(List<Answer> answers, String output) {
        List<String> all(String kind) {
            return answers.stream()
                    .filter(answer -> answer.kind().equals(kind))
                    .map(Answer::text)
                    .toList();
        }
    }

    record Answer(String kind, String text) {}

    Worker(Path root, String module) throws IOException {
        this.module = module;
        Path target = root.resolve(module).resolve("target").toAbsolutePath();
        String classPath = String.join(
                File.pathSeparator,
                target.resolve("test-classes").toString(),
                target.resolve("classes").toString(),
                Files.readString(target.resolve("test-classpath.txt")).strip(),
                ownClasses().toString());
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        process = new ProcessBuilder(
                        java,
                        "-enableassertions",
                        "-Xms256m",
                        "-Xmx4g",
                        // Many workers share the cores, so each collects and compiles with few threads.
                        "-XX:ParallelGCThreads=4",
                        "-XX:CICompilerCount=2",
                        "-cp",
                        classPath,
                        WorkerMain.class.getName())
                .directory(root.resolve(module).toFile())
                .redirectErrorStream(true)
                .start();
        orders = process.outputWriter(UTF_8);
        output = process.inputReader(UTF_8);
    }

    private static Path ownClasses() {
        URL location = Worker.class.getProtectionDomain().getCodeSource().getLocation();
        return Path.of(URI.create(location.toString()));
    }

    /** A class runs only once in a JVM, since it may close at its end what its static fields hold. */
    boolean canRun(Job job) {
        return job.module().equals(module) && !usedClasses.contains(job.topClass());
    }

    Report list() throws IOException {
        return order(LIST);
    }

    Report run(Job job) throws IOException {
        usedClasses.add(job.topClass());
        return order(job.firstCase() + "\t" + job.caseStep() + "\t" + String.join("\t", job.tests()));
    }

    private Report order(String order) throws IOException {
        orders.write(order + "\n");
        orders.flush();
        var limit = CompletableFuture.runAsync(
                this::kill, CompletableFuture.delayedExecutor(LIMIT_MINUTES, TimeUnit.MINUTES));
        try {
            return readReport();
        } finally {
            limit.cancel(false);
        }
    }

    private Report readReport() throws IOException {
        List<Answer> answers = new ArrayList<>();
        var printed = new StringBuilder();
        for (String line = output.readLine(); line != null; line = output.readLine()) {
            int mark = line.indexOf(MARK);
            if (mark != 0) {
                printed.append(mark < 0 ? line : line.substring(0, mark)).append('\n');
            }
            if (mark >= 0) {
                String[] words = line.substring(mark + MARK.length()).split(" ", 2);
                if (words[0].equals(DONE)) {
                    return new Report(answers, printed.toString());
                } else if (words[0].equals(FAILED)) {
                    printed.append("FAILED ").append(words[1]).append('\n');
                }
                answers.add(new Answer(words[0], words[1]));
            }
        }
        answers.add(new Answer(FAILED, "its JVM ended, or was ended after " + LIMIT_MINUTES + " minutes"));
        return new Report(answers, printed.toString());
    }

    private void kill() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.toHandle().destroyForcibly();
    }

    /** Lets the JVM run its shutdown hooks, which delete the tests' folders. */
    @Override
    public void close() {
        process.destroy();
        process.onExit().completeOnTimeout(process, 1, TimeUnit.MINUTES).join();
        kill();
    }
}
