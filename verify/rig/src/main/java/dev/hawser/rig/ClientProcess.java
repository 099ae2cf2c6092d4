package dev.hawser.rig;

import dev.hawser.launch.ChildJvm;
import dev.hawser.launch.Signals;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A program in a process of its own, which is spoken to in lines, and can be frozen or killed. */
public final class ClientProcess {
    private final Process process;

    /** Starts the program. Many of them must start quickly and share one machine with the servers. */
    public ClientProcess(ChildJvm program) {
        this(program.jvmOptions("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1").start());
    }

    public ClientProcess(Process process) {
        this.process = process;
    }

    public boolean isAlive() {
        return process.isAlive();
    }

    /** Returns what the program prints. */
    public BufferedReader output() {
        return process.inputReader();
    }

    /** Tells whether the program has printed something that has not been read. */
    public boolean hasPrinted() {
        try {
            return output().ready();
        } catch (IOException ended) {
            return false;
        }
    }

    /** Sends the program an empty line. */
    public void cue() throws IOException {
        process.getOutputStream().write('\n');
        process.getOutputStream().flush();
    }

    /** Ends the program's input, which asks it to finish. */
    public void endInput() {
        try {
            process.getOutputStream().close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Waits until the program has ended, or the limit has passed. */
    public void awaitExit(Duration limit) {
        process.onExit()
                .completeOnTimeout(process, limit.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** Throws if the program has ended, since a test of a frozen program would then test nothing. */
    public void freeze() {
        Signals.freeze(process.pid());
    }

    public void thaw() {
        Signals.thaw(process.pid());
    }

    /** Kills the program, and waits until it is gone. What it has printed can still be read. */
    public void kill() {
        // The process's own method would close the pipe, and lose the last lines in it.
        process.toHandle().destroyForcibly();
        process.onExit().join();
    }
}
