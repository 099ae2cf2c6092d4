package dev.hawser.server.host.port;

import dev.hawser.net.NettyLink;
import dev.hawser.server.host.http.HttpRoom;
import dev.hawser.server.memory.WorkAccount;
import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Counts what the connections of one port take, so that no crowd of them can take it all. Any thread may call it. */
final class PortQuota {
    /** Past this the oldest stranger goes. Refusing the newest would let idle sockets lock the other servers out. */
    static final int MAX_STRANGERS = 2_048;

    /** So many more sockets may be on their way to a lane, or being closed. */
    static final int SOCKETS_IN_TRANSIT = 256;

    private static final int HEAP_SHARE_FOR_PARTIAL_MESSAGES = 8;
    private static final long MAX_UNSENT_BYTES = Runtime.getRuntime().maxMemory() / 8;

    private final int maxClients;
    private final HeldBytes<Channel> partialMessages;
    private final HeldBytes<Unread> unsentBytes;
    private final HttpRoom httpRoom;
    private final AtomicInteger clients = new AtomicInteger();
    private final Set<Channel> strangers = new LinkedHashSet<>();
    private final Set<Channel> silentClients = new LinkedHashSet<>();
    private final AtomicIntegerArray loadByLane;

    /** What a client has been sent, and has not read. */
    interface Unread {
        /** Ends the connection. Any thread may call it. */
        void giveWay();
    }

    PortQuota(int maxClients, int lanes, LongSupplier roomForArrivals, WorkAccount work) {
        long mostBytes = Math.max(
                2L * NettyLink.MAX_MESSAGE_BYTES, Runtime.getRuntime().maxMemory() / HEAP_SHARE_FOR_PARTIAL_MESSAGES);
        this.partialMessages = new HeldBytes<>(
                () -> Math.min(mostBytes, roomForArrivals.getAsLong()),
                work.newPart(2 * WorkAccount.LEAST_BYTES),
                Watchdog::giveWay);
        this.unsentBytes = new HeldBytes<>(() -> MAX_UNSENT_BYTES, work.newPart(MAX_UNSENT_BYTES / 2), Unread::giveWay);
        this.httpRoom = new HttpRoom(work);
        this.maxClients = maxClients;
        this.loadByLane = new AtomicIntegerArray(lanes);
    }

    /** Returns the least busy lane, and counts a connection there until {@link #leaveLane}. */
    int enterLane() {
        int best = 0;
        for (int lane = 1; lane < loadByLane.length(); lane++) {
            best = loadByLane.get(lane) < loadByLane.get(best) ? lane : best;
        }
        loadByLane.incrementAndGet(best);
        return best;
    }

    /** Tells whether another socket may be accepted. The lanes close those beyond the limits, but a busy lane does so late. */
    boolean hasRoomForSocket() {
        return IntStream.range(0, loadByLane.length())
                        .mapToLong(loadByLane::get)
                        .sum()
                < (long) maxClients + MAX_STRANGERS + SOCKETS_IN_TRANSIT;
    }

    void leaveLane(int lane) {
        loadByLane.decrementAndGet(lane);
    }

    /** Notes a connection that has yet to send a whole message. */
    synchronized void addStranger(Channel channel) {
        strangers.add(channel);
        if (strangers.size() > MAX_STRANGERS) {
            Channel oldest = strangers.iterator().next();
            removeStranger(oldest);
            oldest.close();
        }
    }

    synchronized void removeStranger(Channel channel) {
        strangers.remove(channel);
        silentClients.remove(channel);
    }

    /** Counts a client until its channel closes, and tells whether there was room for it. */
    boolean admitClient(Channel channel) {
        boolean fits = clients.incrementAndGet() <= maxClients || closeOldestSilentClient();
        if (fits) {
            addSilentClient(channel);
        }
        channel.closeFuture().addListener(closed -> clients.decrementAndGet());
        return fits;
    }

    private synchronized void addSilentClient(Channel channel) {
        if (strangers.contains(channel)) {
            silentClients.add(channel);
        }
    }

    /** Makes room, if some client's place is taken by a connection that has not even shown a token. */
    private synchronized boolean closeOldestSilentClient() {
        if (silentClients.isEmpty()) {
            return false;
        }
        Channel oldest = silentClients.iterator().next();
        removeStranger(oldest);
        oldest.close();
        return true;
    }

    int clients() {
        return clients.get();
    }

    HttpRoom httpRoom() {
        return httpRoom;
    }

    /** Returns what counts the answer that an HTTP caller has not read yet. No answer is too large by itself. */
    LongConsumer unreadBy(Channel channel) {
        Unread answer = channel::close;
        return bytes -> {
            if (bytes > UnsentBytes.UNCOUNTED_BYTES) {
                unsentBytes.grow(answer, httpRoom, Math.min(bytes, MAX_UNSENT_BYTES / 2));
            } else {
                unsentBytes.end(answer);
            }
        };
    }

    HeldBytes<Unread> unsentBytes() {
        return unsentBytes;
    }

    HeldBytes<Channel> partialMessages() {
        return partialMessages;
    }
}
