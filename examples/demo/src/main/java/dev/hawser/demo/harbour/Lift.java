package dev.hawser.demo.harbour;

/** A job on a crane's schedule, where its id is its container's number. */
record Lift(String line, Direction direction) {
    enum Direction {
        LOAD,
        DISCHARGE
    }
}
