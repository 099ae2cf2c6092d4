package dev.hawser.server.admin;

import org.jspecify.annotations.Nullable;

/**
 * The arguments of an operator's command. Each command reads the ones that it needs.
 *
 * @param group the group to which a share should move
 * @param groups how many groups there should be
 * @param backup the number that names a backup, and {@code time} is the time of its cut, or of the order to be read-only
 * @param prefix what the names of some shares start with, or null for all
 * @param share the name of one share: the one to move, or the one after which a listing goes on
 */
public record Order(
        int server,
        @Nullable Integer group,
        int groups,
        long backup,
        long time,
        @Nullable String prefix,
        @Nullable String share) {
    public static Order forServer(int server) {
        return new Order(server, null, 0, 0, 0, null, null);
    }

    public static Order forGroups(int groups) {
        return new Order(0, null, groups, 0, 0, null, null);
    }

    public static Order forMove(String share, int group) {
        return new Order(0, group, 0, 0, 0, null, share);
    }

    public static Order forPage(String prefix, @Nullable String afterShare) {
        return new Order(0, null, 0, 0, 0, prefix, afterShare);
    }

    public static Order forTime(long time) {
        return new Order(0, null, 0, 0, time, null, null);
    }

    public static Order forBackup(long backup, long time) {
        return new Order(0, null, 0, backup, time, null, null);
    }

    /** The argument of {@code keepers}. */
    public record KeeperCount(int count) {}

    /**
     * The result of every command but {@code status} and {@code shares}.
     *
     * @param directoryVersion a status with a lower version may not know of the order
     */
    public record Done(String message, long directoryVersion) {}
}
