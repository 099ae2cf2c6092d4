package dev.hawser.torture.faults;

/**
 * A fault that has begun.
 *
 * @param what says what was done, and to whom
 * @param end undoes it
 */
record Fault(String what, Runnable end) {}
