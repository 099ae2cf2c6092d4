package dev.hawser.server.gateway;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.Confirmation;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.StoreSet;
import dev.hawser.server.directory.Ticket;
import dev.hawser.server.shares.IdRanges;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A directory in a map. */
final class ScriptedCatalog implements Catalog {
    List<String> gateways = List.of();
    int clusterVersion = Versions.CLUSTER.newest();

    static final long CLUSTER = 42;

    private final List<ShareEntry> shares = new ArrayList<>();

    /** Whether an operator's command must be confirmed. */
    boolean givesTickets;

    WeakReference<String> lastArguments = new WeakReference<>("");
    StoreSet storeSet = StoreSet.first(List.of(11, 12, 13));
    int groupCount;

    /** How many groups a fence finds, which can be more than this server's copy has. */
    int groupsAtFence;

    long startTime;
    boolean awaitsRestore;
    boolean pastRestoring = true;
    boolean answersFences = true;
    final List<Integer> deleted = new ArrayList<>();

    ScriptedCatalog(int groupCount) {
        this.groupCount = groupCount;
        this.groupsAtFence = groupCount;
    }

    ShareEntry add(String name, int group) {
        var share = new ShareEntry(shares.size() + 1, name, group);
        shares.add(share);
        return share;
    }

    @Override
    public List<Integer> servers() {
        return List.of();
    }

    @Override
    public StoreSet storeSet() {
        return storeSet;
    }

    @Override
    public List<Integer> dataGroups() {
        return IntStream.rangeClosed(1, highestGroup()).boxed().toList();
    }

    @Override
    public int highestGroup() {
        return groupCount;
    }

    @Override
    public boolean mayLackFenceOf(TxId id, int group) {
        return false;
    }

    @Override
    public Secret secret() {
        return Secret.NONE;
    }

    @Override
    public ReadOnly readOnly() {
        return ReadOnly.NEVER;
    }

    @Override
    public Lineage lineage() {
        return new Lineage(cluster(), List.of());
    }

    @Override
    public List<Long> predecessors() {
        return List.of();
    }

    @Override
    public IdRanges closedShares() {
        return IdRanges.NONE;
    }

    @Override
    public Quotas quotas() {
        return Quotas.NONE;
    }

    @Override
    public long pastStart() {
        return startTime;
    }

    @Override
    public long outcomesFrom() {
        return startTime;
    }

    @Override
    public boolean awaitsRestore() {
        return awaitsRestore;
    }

    @Override
    public boolean isPastRestoring() {
        return pastRestoring;
    }

    @Override
    public Bookmark bookmark() {
        return Bookmark.none(0);
    }

    @Override
    public long risingVersion() {
        return 0;
    }

    @Override
    public boolean agreesWith(Bookmark bookmark) {
        return true;
    }

    @Override
    public void judge(Bookmark bookmark, Loop loop, Answer<Bookmark> held) {
        held.on(loop).accept(bookmark);
    }

    @Override
    public @Nullable Problem fork() {
        return null;
    }

    @Override
    public long cluster() {
        return CLUSTER;
    }

    @Override
    public List<String> gateways() {
        return gateways;
    }

    @Override
    public String gatewayOn(int server) {
        return "server" + server;
    }

    @Override
    public @Nullable Layout layout() {
        return null;
    }

    @Override
    public int clusterVersion() {
        return clusterVersion;
    }

    @Override
    public boolean mayLackRevocations() {
        return false;
    }

    @Override
    public boolean hasRevocationsOf(int server) {
        return true;
    }

    @Override
    public Revocations revocations() {
        return Revocations.NONE;
    }

    @Override
    public int shareCount() {
        return shares.size();
    }

    @Override
    public int ordinalOf(ShareEntry share) {
        return share.id() - 1;
    }

    @Override
    public List<ShareEntry> sharesWithPrefix(String prefix) {
        return shares.stream().filter(share -> share.name().startsWith(prefix)).toList();
    }

    @Override
    public @Nullable ShareEntry share(int id) {
        return id >= 1 && id <= shares.size() ? shares.get(id - 1) : null;
    }

    @Override
    public @Nullable ShareEntry share(String name) {
        return shares.stream()
                .filter(share -> share.name().equals(name))
                .findAny()
                .orElse(null);
    }

    @Override
    public void find(List<String> names, boolean create, Loop loop, Answer<List<ShareEntry>> answer) {
        for (String name : names) {
            if (create && share(name) == null) {
                add(name, 1);
            }
        }
        findAll(names, this::share, answer.on(loop));
    }

    @Override
    public void findLatest(String name, Loop loop, Answer<ShareEntry> answer) {
        find(List.of(name), false, loop, answer.after(found -> answer.accept(found.get(0))));
    }

    @Override
    public void create(
            List<String> names, long filler, Confirmation confirmation, Loop loop, Answer<List<ShareEntry>> answer) {
        find(names, true, loop, answer);
    }

    @Override
    public void delete(ShareEntry share, Confirmation confirmation, Loop loop, Answer<Integer> answer) {
        deleted.add(share.id());
        answer.on(loop).accept(share.id());
    }

    @Override
    public void keepFilling(long filler) {}

    @Override
    public void setFiller(List<Integer> shares, long filler, Loop loop, Answer<Boolean> answer) {
        answer.fail(new Problem(Problem.Code.INVALID, "this catalog has no closed shares"));
    }

    @Override
    public void keep(List<String> names, Loop loop, Answer<Boolean> answer) {
        answer.on(loop).accept(true);
    }

    @Override
    public void deleteAbsent(String name, Confirmation confirmation, Loop loop, Answer<Integer> answer) {
        answer.on(loop).accept(0);
    }

    @Override
    public void findByIds(List<Integer> ids, Loop loop, Answer<List<ShareEntry>> answer) {
        findAll(ids, this::share, answer.on(loop));
    }

    private static <K> void findAll(
            List<K> keys, Function<K, @Nullable ShareEntry> lookUp, Answer<List<ShareEntry>> answer) {
        List<ShareEntry> found = new ArrayList<>();
        for (K key : keys) {
            ShareEntry share = lookUp.apply(key);
            if (share == null) {
                answer.fail(new Problem(Problem.Code.NO_SUCH_SHARE, key.toString()));
                return;
            }
            found.add(share);
        }
        answer.accept(found);
    }

    @Override
    public void list(String prefix, Loop loop, Answer<List<ShareEntry>> answer) {
        answer.on(loop)
                .accept(shares.stream()
                        .filter(share -> share.name().startsWith(prefix))
                        .toList());
    }

    @Override
    public void fence(TxId id, Loop loop, Answer<Integer> answer) {
        if (answersFences) {
            answer.on(loop).accept(groupsAtFence);
        }
    }

    @Override
    public void admin(String command, String arguments, Confirmation confirmation, Loop loop, Answer<String> answer) {
        lastArguments = new WeakReference<>(arguments);
        if (givesTickets && confirmation.ticket() == null) {
            confirmation.ask().accept(new Ticket(1, 1, Long.MAX_VALUE));
        } else {
            answer.on(loop).accept("{}");
        }
    }

    @Override
    public void read(boolean afresh, Loop loop, Answer<Directory> answer) {
        answer.fail(new Problem(Problem.Code.UNAVAILABLE, "this catalog has no directory"));
    }

    @Override
    public void readChronicle(Loop loop, Answer<Chronicle> answer) {
        answer.accept(Chronicle.NONE);
    }
}
