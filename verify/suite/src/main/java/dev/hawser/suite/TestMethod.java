package dev.hawser.suite;

/**
 * A test that JUnit has found.
 *
 * @param topClass the outermost class around it
 * @param name {@code Class#method(parameter types)}
 * @param hasCases whether it is parameterized or repeated
 * @param isOrdered whether its class says in which order its methods run, so that they must run together
 */
record TestMethod(String topClass, String name, boolean hasCases, boolean isOrdered) {
    String toLine() {
        return String.join("\t", topClass, name, Boolean.toString(hasCases), Boolean.toString(isOrdered));
    }

    static TestMethod parse(String line) {
        String[] fields = line.split("\t", -1);
        return new TestMethod(fields[0], fields[1], Boolean.parseBoolean(fields[2]), Boolean.parseBoolean(fields[3]));
    }
}
