package dev.hawser.server.host.mesh;

import dev.hawser.net.NettyLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Has the loop that reads unhurried messages take them in lumps. After a pass that has brought some, it wakes their loops once, and leaves its
 * sockets alone for a moment. A busy leader gets thousands of packets a second, and waking two threads costs more than reading one.
 */
final class Naps {
    private static final long NAP_NANOS = 500_000;

    private final NettyLoop loop;
    private final Set<Inbox> toWake = new LinkedHashSet<>();
    private final Runnable afterPass = this::afterPass;
    private boolean isPlanned;
    private volatile @Nullable Thread napping;

    Naps(NettyLoop loop) {
        this.loop = loop;
    }

    /** Hears, on its loop, that an unhurried message has been posted. */
    void onPosted(Inbox inbox) {
        toWake.add(inbox);
        if (!isPlanned) {
            isPlanned = true;
            loop.execute(afterPass);
        }
    }

    /** Ends a nap. Any thread may call it, after it has given the loop a task that should not wait. */
    void interrupt() {
        LockSupport.unpark(napping);
    }

    private void afterPass() {
        isPlanned = false;
        toWake.forEach(Inbox::wake);
        toWake.clear();
        napping = Thread.currentThread();
        if (loop.backlog() == 0) {
            LockSupport.parkNanos(NAP_NANOS);
        }
        napping = null;
    }
}
