package dev.hawser.kernel.runtime;

import java.io.*;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Stamps, which go to a file in the folder that $STAMPS names. */
@SuppressWarnings("all")
public final class XT {
    private record E(String name, long micros, long a, long b) {}

    private static final String FOLDER = System.getenv("STAMPS");
    private static final ConcurrentLinkedQueue<E> Q = new ConcurrentLinkedQueue<>();
    private static final long OFFSET = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
    private static boolean started;

    private XT() {}

    public static long of(dev.hawser.kernel.objects.TxId id) {
        return (id.origin() * 31 + id.birth()) * 0x9E3779B97F4A7C15L >>> 36;
    }

    public static void at(String name, long a, long b) {
        if (FOLDER == null) return;
        String thread = Thread.currentThread().getName();
        if (thread.contains("shadow") || thread.contains("control") || thread.equals("main")) return;
        Q.add(new E(name, System.nanoTime() / 1000 + OFFSET, a, b));
        if (!started) start();
    }

    private static synchronized void start() {
        if (started) return;
        started = true;
        Thread t = new Thread(() -> {
            try (var out = new BufferedWriter(new FileWriter(FOLDER + "/stamps-" + ProcessHandle.current().pid()))) {
                long last = 0;
                while (true) {
                    Thread.sleep(500);
                    for (E e; (e = Q.poll()) != null; last = e.micros)
                        out.append(e.name).append(' ').append(Long.toString(e.micros - last)).append(' ').append(Long.toString(e.a)).append(' ').append(Long.toString(e.b)).append('\n');
                    out.flush();
                }
            } catch (Exception e) {
                e.printStackTrace();
            }
        }, "stamps");
        t.setDaemon(true);
        t.start();
    }
}
