package dev.hawser.suite;

import java.util.List;

/**
 * What a worker runs in one go: a class, some of its methods, or every n-th case of one parameterized method.
 *
 * @param title a name for people, which no other job has
 * @param tests the name of the class, or those of methods as {@code Class#method(parameter types)}
 * @param firstCase the index of the first case to run, from 0
 * @param caseStep the distance between the cases to run, which is 1 for all of them
 * @param seconds how long it is expected to take
 */
record Job(
        String module,
        String topClass,
        String title,
        List<String> tests,
        int firstCase,
        int caseStep,
        double seconds) {}
