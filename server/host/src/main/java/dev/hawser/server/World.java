package dev.hawser.server;

import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.world.Disk;
import dev.hawser.replication.world.Mesh;
import dev.hawser.server.admin.Usage;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.memory.Sizes;
import dev.hawser.server.meters.Meters;
import dev.hawser.server.placement.HostTimes;
import dev.hawser.server.shadow.Shadow;
import org.jspecify.annotations.Nullable;

/** All that a {@link Server} gets from outside. A real process and the simulation each provide one. */
public interface World {
    /**
     * Returns a new loop, which the caller of {@link Server#stop} ends afterwards. It is called only while the server
     * starts. Gateway lanes are named {@code lane-0}, {@code lane-1} and so on. Loops whose names start with {@code
     * disk} may block.
     */
    Loop loop(String name);

    /** Returns a place for a store's shadow, or null if it is to have none. It is called at most once, while the server starts. */
    default Shadow.@Nullable Sandbox sandbox() {
        return null;
    }

    /** Tells whether a loop that waits for no disk has done nothing for seconds. Any thread may ask. */
    default boolean hasStoppedLoop() {
        return false;
    }

    Mesh mesh();

    Disk disk();

    /** Tells the mesh which cluster this server belongs to. Until then it may talk to any. Any loop may call it. */
    void joinCluster(long cluster);

    /** Tells the mesh where a server is. Any loop may call it. */
    void locate(int server, String address);

    /** Tells the mesh how new this server's directory is. Any loop may call it. */
    default void noteDirectory(long risingVersion) {}

    /** Asks the other members, and tells whether any that answers runs an earlier release. It blocks. */
    default boolean findsOlderRelease(Layout layout) {
        return false;
    }

    /** From now on talks to no server of an earlier release. Returns false if it has already done so. */
    default boolean keepToOwnRelease() {
        return true;
    }

    /** Returns the cluster's versions that this server's release speaks. */
    default Versions versions() {
        return Versions.CLUSTER;
    }

    /** Ends the server at once, for a reason that an operator must mend. Any loop may call it. */
    default void halt(String reason) {
        throw new IllegalStateException(reason);
    }

    /** Returns what is wrong with the server's certificate and its keys for tokens, or the empty string. Any loop may call it. */
    default String securityProblem() {
        return "";
    }

    /** Returns where measurements go as they are made. */
    default Meters meters() {
        return Meters.NONE;
    }

    /** Returns the processor time that the calling loop's thread has used. */
    default long threadMicros() {
        return 0;
    }

    /** Reads how the machine has served this server. The control loop calls it. */
    default HostTimes hostTimes() {
        return HostTimes.NONE;
    }

    /** Measures the process. It is called on a loop that may block. */
    Usage usage();

    default Sizes sizes() {
        return Sizes.SHIPPED;
    }
}
