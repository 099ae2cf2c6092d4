package dev.hawser.client.raw;

/** Knows whether a thread is running a transaction's body. It only reports misuse: a transaction is always passed, never found here. */
public final class InsideBody {
    private static final ThreadLocal<boolean[]> INSIDE = ThreadLocal.withInitial(() -> new boolean[1]);

    private InsideBody() {}

    public static boolean get() {
        return INSIDE.get()[0];
    }

    /** Says whether the calling thread is inside a body from now on, and returns whether it was. */
    public static boolean set(boolean isInside) {
        boolean[] inside = INSIDE.get();
        boolean wasInside = inside[0];
        inside[0] = isInside;
        return wasInside;
    }

    /** Throws inside a body, where what is described would read past the transaction. */
    public static void forbidRead(String what) {
        if (get()) {
            throw new IllegalStateException("Inside a transaction, " + what + " reads past it. The commit would not be "
                    + "checked against that, and could overwrite another's update. Pass the transaction to the collection "
                    + "instead. For a read that is meant to go unchecked, pass tx.unchecked(), or an earlier "
                    + "snapshot's unchecked().");
        }
    }
}
