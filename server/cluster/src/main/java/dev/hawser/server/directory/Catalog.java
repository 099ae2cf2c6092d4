package dev.hawser.server.directory;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.SignedBookmark;
import dev.hawser.server.peers.Roster;
import dev.hawser.server.shares.IdRanges;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway needs of the directory. Any thread may call any method.
 *
 * <p>The plain getters read this server's copy, which may be behind. The others answer on the given loop, never within
 * the call, and always: after a few seconds without the directory's majority, with {@code UNAVAILABLE}. Those that take a {@link
 * Confirmation} may ask for that in place of answering.
 */
public interface Catalog extends Roster {
    /** What {@link #fence} answers for an id that none of this cluster's groups can know. */
    int OF_A_REPLACED_CLUSTER = 0;

    /** Returns the cluster's id, or 0 while this server has no copy of the directory. */
    long cluster();

    /** Returns the cluster's secret, or null while this server has no copy of the directory. */
    @Nullable
    Secret secret();

    /** Returns those that the directory has recorded, and those that this server holds until it does. */
    Revocations revocations();

    /** Tells whether another server has had a newer directory for so long that {@link #revocations} cannot be relied on. */
    boolean mayLackRevocations();

    /** Tells whether {@link #revocations} has all that the server knew a moment ago. */
    boolean hasRevocationsOf(int server);

    /** See {@link Provenance#outcomesFrom}. It is 0 unless the cluster was restored from a backup, or recovered with a loss. */
    long outcomesFrom();

    /** See {@link Provenance#pastStart}. */
    long pastStart();

    /** See {@link Provenance#predecessors}. */
    List<Long> predecessors();

    Lineage lineage();

    /** See {@link Provenance#closedShares}. */
    IdRanges closedShares();

    /** Tells whether the cluster may still be waiting for a restore, or for its end. */
    boolean awaitsRestore();

    /** Tells whether the copy shows that the cluster serves, and that no restore can begin any more. The {@link #outcomesFrom} is then final. */
    boolean isPastRestoring();

    /** Tells whether the group was added after an id as young as this was fenced. The copy must have the group. The answer never changes. */
    boolean mayLackFenceOf(TxId id, int group);

    /** Returns how far this server's copy has got in the directory's history. */
    Bookmark bookmark();

    /** Answers once a fresh read has shown that the directory holds the bookmark. If it does not, group 0 stops. */
    void judge(Bookmark bookmark, Loop loop, Answer<Bookmark> held);

    /** Signs a bookmark for a process. A gateway has sessions only once it has found its cluster. */
    default SignedBookmark sign(Bookmark bookmark) {
        return Objects.requireNonNull(secret()).sign(cluster(), bookmark);
    }

    /** Tells whether a gateway of this cluster, or of a predecessor, has given the bookmark out. */
    default boolean hasSigned(SignedBookmark signed) {
        // What a predecessor has committed, this cluster must have too.
        return sign(signed.bookmark()).equals(signed)
                || predecessors().stream()
                        .anyMatch(earlier -> Objects.requireNonNull(secret())
                                .sign(earlier, signed.bookmark())
                                .equals(signed));
    }

    /** Returns why this server serves only operators, if it has met another {@link History}, or a group with lost commits has passed shares on. */
    @Nullable
    Problem fork();

    /** Returns the addresses of the gateways that processes should use. */
    List<String> gateways();

    /** Returns the server's address if it is one of {@link #gateways}, and else the empty string. */
    String gatewayOn(int server);

    /** Returns the servers and groups, or null while this server has no copy of the directory. */
    @Nullable
    Layout layout();

    /** Answers with this server's copy, perhaps within the call, or if asked to, with a version that has been read after the call. */
    void read(boolean afresh, Loop loop, Answer<Directory> answer);

    /** Asks the directory for all of its chronicle. */
    void readChronicle(Loop loop, Answer<Chronicle> answer);

    int shareCount();

    /** Returns how many shares come before this one in the order of names, in which numbers count by their value. */
    int ordinalOf(ShareEntry share);

    @Nullable
    ShareEntry share(String name);

    /**
     * Finds shares, in the order of their names. Those in this server's copy need no other server, and so may have
     * been deleted, which their groups will say. It fails with {@code NO_SUCH_SHARE}, or with {@code INVALID} for a bad
     * name or too many shares.
     *
     * @param create whether to create those that are missing, for a caller inside this server
     */
    void find(List<String> names, boolean create, Loop loop, Answer<List<ShareEntry>> answer);

    /** Finds shares in the same way, and creates those that are missing once the caller has confirmed that. See {@link ShareEntry#filler}. */
    void create(List<String> names, long filler, Confirmation confirmation, Loop loop, Answer<List<ShareEntry>> answer);

    /** Gives closed shares their import's other number, or with 0 opens them, all at once. The caller has checked the right to. */
    void setFiller(List<Integer> shares, long filler, Loop loop, Answer<Boolean> answer);

    /** Tells the directory that the import with this filler is alive. It may be lost, so it must be repeated. */
    void keepFilling(long filler);

    /** Finds the share that has the name at some moment after the call, or fails with {@code NO_SUCH_SHARE}. */
    void findLatest(String name, Loop loop, Answer<ShareEntry> answer);

    /** Deletes a share, and answers with its id once its name is free. The caller has checked the right to. */
    void delete(ShareEntry share, Confirmation confirmation, Loop loop, Answer<Integer> answer);

    /** Makes sure that no earlier order deletes any of these shares later. It fails as unavailable while one is being deleted. */
    void keep(List<String> names, Loop loop, Answer<Boolean> answer);

    /** Makes sure that no earlier order creates a share of this name later, and answers with 0. */
    void deleteAbsent(String name, Confirmation confirmation, Loop loop, Answer<Integer> answer);

    /** Finds shares by id, in that order, and leaves out deleted ones. It fails with {@code NO_SUCH_SHARE} for an id that none has had. */
    void findByIds(List<Integer> ids, Loop loop, Answer<List<ShareEntry>> answer);

    /** Lists, by name, every share with the prefix that was created before the call, also those that are being deleted. */
    void list(String prefix, Loop loop, Answer<List<ShareEntry>> answer);

    /**
     * Answers with a number of groups such that no later group will ever commit the id without one of them. It fails with {@code INVALID}
     * if the id's birth lies in the future, except that a restored cluster then answers {@link #OF_A_REPLACED_CLUSTER}.
     */
    void fence(TxId id, Loop loop, Answer<Integer> answer);

    /** Carries out an operator's command. The caller has checked the right to. Arguments and result are JSON. */
    void admin(String command, String arguments, Confirmation confirmation, Loop loop, Answer<String> answer);

    /** Does the same for a caller inside this server. */
    default void admin(String command, String arguments, Loop loop, Answer<String> answer) {
        Confirmation.atOnce(confirmation -> admin(command, arguments, confirmation, loop, answer));
    }
}
