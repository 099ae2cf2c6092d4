package dev.hawser.simulation.faults;

/** One kind of harm. */
interface Fault {
    /** Stands for a fault that needs no undoing. */
    Runnable NOTHING = () -> {};

    /** Does the harm, and returns what undoes it. */
    Runnable strike();
}
