package dev.hawser.launch;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Stops and continues processes, which Java cannot do by itself. */
public final class Signals {
    private Signals() {}

    /** Makes a process go silent without closing its sockets. */
    public static void freeze(long pid) {
        send("STOP", pid);
    }

    public static void thaw(long pid) {
        send("CONT", pid);
    }

    private static void send(String signal, long pid) {
        try {
            // The shell's own kill is there even where no such program is installed.
            Process kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start();
            if (kill.onExit().join().exitValue() != 0) {
                throw new IllegalStateException("Cannot send SIG" + signal + " to process " + pid);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
