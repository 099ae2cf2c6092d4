package dev.hawser.server.host;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stands in for standard error, and passes its lines on from a thread of its own. Whoever reads the log may stall, and a loop that waited
 * for that would stop the server. While a megabyte waits, further lines are dropped, and their number is logged later.
 */
final class QueuedErrors extends ByteArrayOutputStream {
    private static final int MOST_WAITING_BYTES = 1 << 20;
    private static final int LAST_WORDS_SECONDS = 2;

    private final PrintStream real;
    private final AtomicLong waitingBytes = new AtomicLong();
    private final AtomicLong dropped = new AtomicLong();
    private final Executor writer = Executors.newSingleThreadExecutor(task -> {
        var thread = new Thread(task, "hawser-log");
        thread.setDaemon(true);
        return thread;
    });

    QueuedErrors(PrintStream real) {
        this.real = real;
    }

    /** Returns a stream that never waits for the real one. */
    PrintStream stream() {
        return new PrintStream(this, true, Charset.defaultCharset());
    }

    @Override
    public synchronized void flush() {
        if (count == 0 || buf[count - 1] != '\n') {
            return;
        }
        byte[] line = toByteArray();
        reset();
        if (waitingBytes.get() >= MOST_WAITING_BYTES) {
            dropped.incrementAndGet();
            return;
        }
        waitingBytes.addAndGet(line.length);
        writer.execute(() -> passOn(line));
    }

    private void passOn(byte[] line) {
        real.writeBytes(line);
        long lines = waitingBytes.addAndGet(-line.length) == 0 ? dropped.getAndSet(0) : 0;
        if (lines > 0) {
            real.println(lines + " lines of this log were dropped, as its reader did not keep up");
        }
        real.flush();
    }

    /** Waits until all lines so far have been passed on, but only briefly, as a server must also be able to end without its log. */
    void drain() {
        CompletableFuture.runAsync(() -> {}, writer)
                .completeOnTimeout(null, LAST_WORDS_SECONDS, TimeUnit.SECONDS)
                .join();
    }
}
