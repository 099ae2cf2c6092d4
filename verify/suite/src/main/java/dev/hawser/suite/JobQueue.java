package dev.hawser.suite;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Divides the tests into jobs, and hands those out longest first. Any thread may call it. */
final class JobQueue {
    /** A longer class is divided by method, and a longer method by case. Each job pays for its class's set-up again. */
    static final double LONG_SECONDS = 60;

    /** A new JVM must load and compile everything again, so a worker keeps to its module unless a job is this much longer. */
    private static final double WORTH_A_NEW_JVM_SECONDS = 30;

    private final List<Job> jobs = new ArrayList<>();

    synchronized void add(String module, List<TestMethod> methods, Times times) {
        methods.stream()
                .collect(groupingBy(TestMethod::topClass, TreeMap::new, toList()))
                .forEach((name, ofClass) -> addClass(module, name, ofClass, times));
        jobs.sort(Comparator.comparingDouble(Job::seconds).reversed());
    }

    private void addClass(String module, String name, List<TestMethod> methods, Times times) {
        double seconds = methods.stream()
                .mapToDouble(method -> times.of(module, method.name()))
                .sum();
        if (seconds <= LONG_SECONDS || methods.stream().anyMatch(TestMethod::isOrdered)) {
            jobs.add(new Job(module, name, 0, 1, seconds));
            return;
        }
        for (TestMethod method : methods) {
            double ofMethod = times.of(module, method.name());
            int parts = method.hasCases() ? (int) Math.ceil(ofMethod / LONG_SECONDS) : 1;
            for (int part = 0; part < parts; part++) {
                jobs.add(new Job(module, method.name(), part, parts, ofMethod / parts));
            }
        }
    }

    /** Takes the next job for a worker whose JVM has that module's classes. */
    synchronized Optional<Job> take(String warmModule) {
        Optional<Job> next = jobs.stream()
                .filter(job -> job.module().equals(warmModule)
                        && job.seconds() + WORTH_A_NEW_JVM_SECONDS > jobs.get(0).seconds())
                .findFirst()
                .or(() -> jobs.stream().findFirst());
        next.ifPresent(jobs::remove);
        return next;
    }

    synchronized int size() {
        return jobs.size();
    }
}
