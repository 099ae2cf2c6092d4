package dev.hawser.client.connection;

import dev.hawser.client.ClientSettings;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.runtime.Micros;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which gateway a process tries next, how soon and how patiently, and when it leaves one that still answers. */
final class Itinerary {
    /** A session that has lasted this long shows that the trouble is over. */
    private static final int SETTLED_TICKS = 4;

    /** A gateway may seem well to its peers and yet drive its processes away. They go back only so often. */
    private static final long REFERRAL_REST_MICROS = Micros.ofSeconds(60);

    /** Moves that cost nothing, as the process has no shares yet, do not count unless they go on. */
    private static final int MAX_FREE_MOVES = 3;

    private final ClientSettings settings;
    private final Loop loop;
    private final Backoff backoff = new Backoff();
    private final Hops hops = new Hops();
    private @Nullable AddressBook addresses;
    private int freeMoves;
    private long staysUntilMicros = Long.MIN_VALUE;

    Itinerary(ClientSettings settings, Loop loop) {
        this.settings = settings;
        this.loop = loop;
    }

    String next() {
        return addresses().next();
    }

    void turnTo(String address) {
        addresses().turnTo(address);
    }

    List<String> allBut(String avoided) {
        return addresses().allBut(avoided);
    }

    /** Returns those of a referral's gateways that the process would move to. One that it was not given may be meant for others. */
    List<String> toFollow(List<String> referred) {
        return loop.nowMicros() < staysUntilMicros
                ? List.of()
                : referred.stream().filter(this::isGiven).toList();
    }

    void onReferralFollowed(boolean heldNothing) {
        if (!heldNothing || ++freeMoves > MAX_FREE_MOVES) {
            staysUntilMicros = loop.nowMicros() + REFERRAL_REST_MICROS;
        }
    }

    /** Returns where to send a scout, or null if every other gateway has one. */
    @Nullable
    String toScout(String silent, int alreadyOut) {
        if (alreadyOut >= addresses().size() - 1) {
            return null;
        }
        if (alreadyOut > 0) {
            addresses().next();
        }
        return addresses().peekOtherThan(silent);
    }

    int welcomePatienceTicks() {
        return backoff.patienceTicks(addresses().size());
    }

    /** Counts a failed session, and returns how long to wait before the next. */
    long failAndDrawMicros() {
        return backoff.failAndDrawMicros(addresses().size(), loop.random());
    }

    /** The back-off was earned by an outage that may be long over. */
    void onWoken() {
        backoff.reset();
    }

    /** Counts a tick of a session that answers, and tells whether to leave it for another gateway. */
    boolean tickAndShouldLeave(int ageTicks, boolean reachesAllShares) {
        boolean settled = ageTicks >= SETTLED_TICKS;
        if (settled) {
            backoff.reset();
        }
        if (!reachesAllShares) {
            return addresses().size() > 1 && hops.onDegradedTick(loop.random());
        }
        hops.onHealthyTick();
        if (settled) {
            addresses().restartPass();
        }
        return false;
    }

    void learn(List<String> gateways) {
        if (settings.learnsGateways()) {
            addresses().learn(gateways);
        }
    }

    boolean isGiven(String address) {
        return addresses().isGiven(address);
    }

    boolean allows(String address) {
        return settings.learnsGateways() || isGiven(address);
    }

    /** Made on first use, because shuffling needs the loop's randomness and the constructor runs on another thread. */
    private AddressBook addresses() {
        if (addresses == null) {
            addresses = new AddressBook(settings.addresses(), loop.random());
        }
        return addresses;
    }
}
