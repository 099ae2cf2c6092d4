package peers;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The threads of the driver, which work until they are told to stop. */
final class Crew {
    static final int RAMP_SECONDS = Integer.getInteger("ramp", 3);
    static final int MEASURED_SECONDS = Integer.getInteger("seconds", 15);
    private static final ExecutorService POOL = Executors.newCachedThreadPool();

    private final List<Future<?>> members = new ArrayList<>();
    private volatile boolean working = true;

    interface Work {
        void run(int member) throws Exception;
    }

    /** Opens a session for each member beforehand, so that connecting is not measured. */
    static List<Peer.Session> sessions(Peer peer, int count, boolean locking) throws Exception {
        List<Peer.Session> sessions = new ArrayList<>();
        while (sessions.size() < count) sessions.add(peer.session(locking));
        return sessions;
    }

    void start(int count, Work work) {
        IntStream.range(0, count)
                .forEach(member -> members.add(POOL.submit(() -> {
                    work.run(member);
                    return null;
                })));
    }

    boolean isWorking() {
        return working;
    }

    /** Tells the members to stop, and waits until they have. */
    void stop() throws Exception {
        working = false;
        for (Future<?> member : members) member.get(120, TimeUnit.SECONDS);
    }
}
