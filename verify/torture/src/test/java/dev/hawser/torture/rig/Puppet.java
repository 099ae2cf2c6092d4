package dev.hawser.torture.rig;

import dev.hawser.launch.ChildJvm;
import dev.hawser.rig.ClientProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** A program in a process of its own, which a test cues with lines, and can freeze or kill. */
public final class Puppet implements AutoCloseable {
    private final ClientProcess process;

    public Puppet(Class<?> program, String... arguments) {
        process = new ClientProcess(ChildJvm.of(program, arguments).jvmOptions("-Xmx96m"));
    }

    /** For the program: waits for its next cue. */
    public static void awaitCue() throws IOException {
        if (System.in.read() < 0) {
            System.exit(0);
        }
    }

    public void cue() throws IOException {
        process.cue();
    }

    public String nextLine() {
        return Patience.await(CompletableFuture.supplyAsync(this::readLine, task -> new Thread(task).start()));
    }

    public void freeze() {
        process.freeze();
    }

    public void thaw() {
        process.thaw();
    }

    public void kill() {
        process.kill();
    }

    @Override
    public void close() {
        kill();
    }

    private String readLine() {
        try {
            return Objects.requireNonNull(process.output().readLine(), "the program has ended");
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
