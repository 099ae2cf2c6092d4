package dev.hawser.suite;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** Divides the tests into jobs, and hands those out longest first. Any thread may call it. */
final class JobQueue {
    /** A longer class is divided by method, and a longer method by case. Each job pays for its class's set-up again. */
    static final double LONG_SECONDS = 60;

    /** A new JVM must load and compile everything again, so a worker keeps to its module unless a job is this much longer. */
    private static final double WORTH_A_NEW_JVM_SECONDS = 30;

    private static final String SIMULATION = "verify/simulation";

    private final List<Job> jobs = new ArrayList<>();

    synchronized void add(String module, List<TestMethod> methods, Times times) {
        methods.stream()
                .collect(groupingBy(TestMethod::topClass, TreeMap::new, toList()))
                .forEach((name, ofClass) -> addClass(module, name, ofClass, times));
        jobs.sort(Comparator.comparingDouble(Job::seconds).reversed());
    }

    private void addClass(String module, String name, List<TestMethod> methods, Times times) {
        ToDoubleFunction<TestMethod> time = method -> times.of(module, method.name());
        String title = module + " " + Times.shortName(name);
        double seconds = methods.stream().mapToDouble(time).sum();
        if (seconds <= LONG_SECONDS || methods.stream().anyMatch(TestMethod::isOrdered)) {
            jobs.add(new Job(module, name, title, List.of(name), 0, 1, seconds));
            return;
        }
        List<List<TestMethod>> parts = new ArrayList<>();
        for (TestMethod method : methods) {
            double ofMethod = time.applyAsDouble(method);
            if (method.hasCases() && ofMethod > LONG_SECONDS) {
                int step = (int) Math.ceil(ofMethod / LONG_SECONDS);
                for (int first = 0; first < step; first++) {
                    String cases = "%s %s %d/%d".formatted(module, Times.shortName(method.name()), first + 1, step);
                    jobs.add(new Job(module, name, cases, List.of(method.name()), first, step, ofMethod / step));
                }
                continue;
            }
            parts.stream()
                    .filter(part -> part.stream().mapToDouble(time).sum() + ofMethod <= LONG_SECONDS)
                    .findFirst()
                    .ifPresentOrElse(part -> part.add(method), () -> parts.add(new ArrayList<>(List.of(method))));
        }
        for (int index = 0; index < parts.size(); index++) {
            List<TestMethod> part = parts.get(index);
            jobs.add(new Job(
                    module,
                    name,
                    "%s %d/%d".formatted(title, index + 1, parts.size()),
                    part.stream().map(TestMethod::name).toList(),
                    0,
                    1,
                    part.stream().mapToDouble(time).sum()));
        }
    }

    /**
     * Takes the longest job of the wanted kind, or of the other once that is used up. The longest jobs nearly all start
     * real servers, and would starve each other if every worker began with one.
     */
    synchronized Optional<Job> take(boolean wantsSimulated, Predicate<Job> fitsPresentJvm) {
        List<Job> wanted = jobs.stream()
                .filter(job -> job.module().equals(SIMULATION) == wantsSimulated)
                .toList();
        List<Job> choice = wanted.isEmpty() ? jobs : wanted;
        Optional<Job> next = choice.stream()
                .filter(job -> fitsPresentJvm.test(job)
                        && job.seconds() + WORTH_A_NEW_JVM_SECONDS
                                > choice.get(0).seconds())
                .findFirst()
                .or(() -> choice.stream().findFirst());
        next.ifPresent(jobs::remove);
        return next;
    }

    synchronized int size() {
        return jobs.size();
    }
}
