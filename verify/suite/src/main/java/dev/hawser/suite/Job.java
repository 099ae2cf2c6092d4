package dev.hawser.suite;

/**
 * What a worker runs in one go: a class, a method, or every n-th case of a parameterized method.
 *
 * @param test the name of a class, or that of a method as {@code Class#method(parameter types)}
 * @param part which of the {@code parts} this is, from 0
 * @param seconds how long it is expected to take
 */
record Job(String module, String test, int part, int parts, double seconds) {
    /** Returns the name without the package and the parameters, for people. */
    String title() {
        return module + " " + Times.shortName(test) + (parts == 1 ? "" : " " + (part + 1) + "/" + parts);
    }
}
