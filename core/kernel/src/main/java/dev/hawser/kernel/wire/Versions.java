package dev.hawser.kernel.wire;

/**
 * The versions of a format that one release speaks. Releases work together while their ranges overlap. docs/releasing.md has the rule for
 * changing a format.
 */
public record Versions(int oldest, int newest) {
    /** Of the messages between a process and a gateway. */
    public static final Versions CLIENT = new Versions(10, 12);

    /** Of the messages between servers, and of their data folders. */
    public static final Versions CLUSTER = new Versions(10, 12);

    public boolean overlaps(Versions other) {
        return oldest <= other.newest && other.oldest <= newest;
    }

    /**
     * Tells whether a cluster's version is one in which this release no longer talks. Its stored data is still read, but all its servers must
     * have this release.
     */
    public boolean hasLeft(int version) {
        return version < oldest;
    }

    /** Names the range for people. */
    @Override
    public String toString() {
        return oldest == newest ? "version " + oldest : "versions " + oldest + " to " + newest;
    }
}
