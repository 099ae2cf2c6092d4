package dev.hawser.kernel.compute;

/** What an instruction of a {@link Program} does to its stack. The order is part of the wire format. */
public enum Op {
    CONSTANT(0, 1),
    LOAD(0, 1),
    STORE(1, 0),
    /** Returns a value to the sender, under the name of a field. */
    RETURN(1, 0),
    PLUS(2, 1),
    MINUS(2, 1),
    TIMES(2, 1),
    MAX(2, 1),
    MIN(2, 1),
    OR_ELSE(2, 1),
    // The others end the program as a false guard unless their comparison holds.
    LESS(2, 0),
    AT_MOST(2, 0),
    EQUAL(2, 0),
    UNEQUAL(2, 0);

    final int pops;
    final int pushes;

    Op(int pops, int pushes) {
        this.pops = pops;
        this.pushes = pushes;
    }

    public boolean namesField() {
        return this == LOAD || this == STORE || this == RETURN;
    }
}
