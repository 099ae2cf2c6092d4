package dev.hawser.server;

import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.replication.world.Mailbox;
import dev.hawser.server.admin.Admin;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Catalog;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Confirmation;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.Quotas;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.directory.Refusal;
import dev.hawser.server.directory.Revocations;
import dev.hawser.server.directory.Secret;
import dev.hawser.server.directory.ServerEntry;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.StoreSet;
import dev.hawser.server.directory.copy.Arrears;
import dev.hawser.server.directory.copy.ForkedGroups;
import dev.hawser.server.directory.copy.Heartbeats;
import dev.hawser.server.directory.group.Deletions;
import dev.hawser.server.directory.group.ShareFinder;
import dev.hawser.server.gateway.affinity.GatewayLoad;
import dev.hawser.server.peers.ClusterClock;
import dev.hawser.server.peers.Courier;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.placement.Control;
import dev.hawser.server.shares.IdRanges;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The directory as this server's gateway and stores see it: the copy where that will do, and else group 0. */
final class ServerCatalog implements Catalog {
    private static final Problem DIRECTORY_LOST = new Problem(
            Problem.Code.TRY_ELSEWHERE,
            "the directory has lost changes that this client has seen, and stops; see 'hawser status'");

    private final Control control;
    private final Courier courier;
    private final ClusterClock clock;
    private final Admin admin;
    private final ShareFinder finder;
    private final Deletions deletions;
    private final ForkedGroups forkedGroups;
    private final Arrears arrears;
    private final HeldRevocations revocations;
    private volatile List<Integer> servers;
    private volatile List<Member> serving = List.of();
    private volatile List<String> gateways = List.of();
    private volatile Map<Integer, String> gatewaysByServer = Map.of();

    ServerCatalog(
            Control control,
            Courier courier,
            ClusterClock clock,
            Admin admin,
            Deletions deletions,
            Heartbeats heartbeats,
            HeldRevocations revocations) {
        this.revocations = revocations;
        this.forkedGroups = heartbeats.forkedGroups();
        this.arrears = heartbeats.arrears();
        this.deletions = deletions;
        this.control = control;
        this.courier = courier;
        this.clock = clock;
        this.admin = admin;
        finder = new ShareFinder(control.copy(), control.client(), control.paths());
        servers = List.of(control.self());
    }

    /** Takes each new version of the directory. */
    void learn(Layout layout) {
        servers = layout.members().stream().map(ServerEntry::id).toList();
        serving = layout.members().stream()
                .filter(server -> server.member().gateway() && server.standing() == ServerEntry.Standing.ACTIVE)
                .map(ServerEntry::member)
                .toList();
        gateways = serving.stream().map(Member::address).toList();
        gatewaysByServer = serving.stream().collect(Collectors.toMap(Member::id, Member::address));
    }

    /** Returns the gateways by server, with what their heartbeats say. */
    List<GatewayLoad> gatewayLoads() {
        Map<Integer, Integer> loads = control.paths().liveness().loadsByGateway();
        return serving.stream()
                .sorted(Comparator.comparingInt(Member::id))
                .map(member -> new GatewayLoad(
                        member.id(),
                        member.address(),
                        member.store(),
                        loads.containsKey(member.id()),
                        loads.getOrDefault(member.id(), 0),
                        control.paths()
                                .liveness()
                                .stalledPercentOfGateway(member.id())
                                .orElse(GatewayLoad.DOWN)))
                .toList();
    }

    @Override
    public @Nullable Layout layout() {
        Directory directory = control.copy().latest();
        return directory == null ? null : directory.layout();
    }

    @Override
    public int clusterVersion() {
        Directory directory = control.copy().latest();
        return directory == null ? 0 : Math.max(directory.releases().version(), Versions.CLUSTER.oldest());
    }

    @Override
    public Revocations revocations() {
        return revocations.inForce();
    }

    @Override
    public boolean mayLackRevocations() {
        return arrears.exist();
    }

    @Override
    public boolean hasRevocationsOf(int server) {
        return arrears.areRuledOutFor(server);
    }

    @Override
    public int shareCount() {
        return control.copy().shares().count();
    }

    @Override
    public int ordinalOf(ShareEntry share) {
        return control.copy().shares().ordinalOf(share.id());
    }

    @Override
    public List<Integer> servers() {
        return servers;
    }

    @Override
    public StoreSet storeSet() {
        Directory directory = control.copy().latest();
        return directory == null ? StoreSet.UNNAMED : directory.layout().storeSet();
    }

    @Override
    public List<String> gateways() {
        return gateways;
    }

    @Override
    public String gatewayOn(int server) {
        return gatewaysByServer.getOrDefault(server, "");
    }

    @Override
    public int highestGroup() {
        Directory directory = control.copy().latest();
        return directory == null ? 0 : directory.layout().highestGroup();
    }

    @Override
    public List<Integer> dataGroups() {
        Directory directory = control.copy().latest();
        return directory == null ? List.of() : directory.layout().dataGroups();
    }

    @Override
    public ReadOnly readOnly() {
        Directory directory = control.copy().latest();
        return directory == null ? ReadOnly.NEVER : directory.readOnly();
    }

    @Override
    public Quotas quotas() {
        Directory directory = control.copy().latest();
        return directory == null ? Quotas.NONE : directory.quotas();
    }

    @Override
    public long pastStart() {
        Directory directory = control.copy().latest();
        return directory == null ? 0 : directory.provenance().pastStart();
    }

    @Override
    public long outcomesFrom() {
        Directory directory = control.copy().latest();
        return directory == null ? 0 : directory.provenance().outcomesFrom();
    }

    @Override
    public Lineage lineage() {
        Directory directory = control.copy().latest();
        return directory == null ? new Lineage(0, List.of()) : Lineage.of(directory);
    }

    @Override
    public List<Long> predecessors() {
        Directory directory = control.copy().latest();
        return directory == null ? List.of() : directory.provenance().predecessors();
    }

    @Override
    public IdRanges closedShares() {
        Directory directory = control.copy().latest();
        return directory == null ? IdRanges.NONE : directory.provenance().closedShares();
    }

    @Override
    public boolean awaitsRestore() {
        Directory directory = control.copy().latest();
        return directory == null || directory.provenance().phase() != Provenance.Phase.SERVING;
    }

    @Override
    public boolean isPastRestoring() {
        Directory directory = control.copy().latest();
        return directory != null
                && directory.provenance().phase() == Provenance.Phase.SERVING
                && !directory.mayBeRestored();
    }

    @Override
    public boolean mayLackFenceOf(TxId id, int group) {
        long bornAfter = Objects.requireNonNull(control.copy().latest())
                .layout()
                .group(group)
                .bornAfter();
        return bornAfter > 0 && id.birth() <= bornAfter;
    }

    @Override
    public @Nullable Secret secret() {
        Directory directory = control.copy().latest();
        return directory == null ? null : directory.secret();
    }

    @Override
    public Bookmark bookmark() {
        Directory directory = control.copy().latest();
        return directory == null
                ? Bookmark.none(Directory.GROUP)
                : directory.history().bookmark();
    }

    @Override
    public long risingVersion() {
        Directory directory = control.copy().latest();
        return directory == null ? 0 : directory.history().risingVersion();
    }

    @Override
    public boolean agreesWith(Bookmark bookmark) {
        return control.copy().agreesWith(bookmark);
    }

    @Override
    public void judge(Bookmark bookmark, Loop loop, Answer<Bookmark> held) {
        Answer<Bookmark> onLoop = held.on(loop);
        control.loop()
                .execute(() -> control.client().refresh(onLoop.after(fresh -> {
                    if (fresh.history().holds(bookmark)) {
                        onLoop.accept(bookmark);
                        return;
                    }
                    // Only a leader that has proved that it leads answers a fresh read. The process brings its bookmark
                    // again until the group stops.
                    for (int holder : fresh.layout().group(Directory.GROUP).holders()) {
                        courier.send(Mailbox.ofServer(holder), new ToServer.DirectoryLost());
                    }
                    onLoop.fail(DIRECTORY_LOST);
                })));
    }

    @Override
    public @Nullable Problem fork() {
        Problem ofDirectory = control.copy().fork();
        return ofDirectory != null ? ofDirectory : forkedGroups.problem();
    }

    @Override
    public long cluster() {
        Directory directory = control.copy().latest();
        return directory == null ? 0 : directory.cluster();
    }

    @Override
    public @Nullable ShareEntry share(String name) {
        Directory directory = control.copy().latest();
        boolean isServing = directory != null && directory.provenance().phase() == Provenance.Phase.SERVING;
        return isServing ? control.copy().shares().get(name) : null;
    }

    @Override
    public List<ShareEntry> sharesWithPrefix(String prefix) {
        return control.copy().shares().withPrefix(prefix);
    }

    @Override
    public @Nullable ShareEntry share(int id) {
        return control.copy().shares().get(id);
    }

    @Override
    public void find(List<String> names, boolean create, Loop loop, Answer<List<ShareEntry>> answer) {
        if (create) {
            Confirmation.atOnce(confirmation -> create(names, 0, confirmation, loop, answer));
        } else {
            control.loop().execute(() -> finder.find(names, answer.on(loop)));
        }
    }

    @Override
    public void create(
            List<String> names, long filler, Confirmation confirmation, Loop loop, Answer<List<ShareEntry>> answer) {
        control.loop().execute(() -> finder.create(names, filler, confirmation, answer.on(loop)));
    }

    @Override
    public void setFiller(List<Integer> shares, long filler, Loop loop, Answer<Boolean> answer) {
        Command command = filler == 0 ? new Command.EndFilling(shares) : new Command.SetFiller(shares, filler);
        Answer<Boolean> onLoop = answer.on(loop);
        control.loop().execute(() -> control.client().submit(command, onLoop.after(directory -> onLoop.accept(true))));
    }

    @Override
    public void keepFilling(long filler) {
        control.loop()
                .execute(() -> control.client()
                        .submit(new Command.KeepFilling(filler), Answer.of(directory -> {}, problem -> {})));
    }

    @Override
    public void findLatest(String name, Loop loop, Answer<ShareEntry> answer) {
        control.loop().execute(() -> finder.findLatest(name, deletions.orVouchedFor(name, answer.on(loop))));
    }

    @Override
    public void delete(ShareEntry share, Confirmation confirmation, Loop loop, Answer<Integer> answer) {
        Answer<Integer> onLoop = answer.on(loop);
        control.loop()
                .execute(() ->
                        deletions.delete(share, confirmation, onLoop.after(directory -> onLoop.accept(share.id()))));
    }

    @Override
    public void keep(List<String> names, Loop loop, Answer<Boolean> answer) {
        control.loop().execute(() -> deletions.keep(names, answer.on(loop)));
    }

    @Override
    public void deleteAbsent(String name, Confirmation confirmation, Loop loop, Answer<Integer> answer) {
        Answer<Integer> onLoop = answer.on(loop);
        control.loop()
                .execute(() -> deletions.deleteAbsent(name, confirmation, onLoop.after(directory -> onLoop.accept(0))));
    }

    @Override
    public void findByIds(List<Integer> ids, Loop loop, Answer<List<ShareEntry>> answer) {
        control.loop().execute(() -> finder.findByIds(ids, answer.on(loop)));
    }

    @Override
    public void readChronicle(Loop loop, Answer<Chronicle> answer) {
        control.loop().execute(() -> control.client().readChronicle(0, answer.on(loop)));
    }

    @Override
    public void read(boolean afresh, Loop loop, Answer<Directory> answer) {
        Directory copy = control.copy().latest();
        if (afresh || copy == null) {
            control.loop().execute(() -> control.client().refresh(answer.on(loop)));
        } else {
            answer.accept(copy);
        }
    }

    @Override
    public void list(String prefix, Loop loop, Answer<List<ShareEntry>> answer) {
        control.loop().execute(() -> finder.list(prefix, answer.on(loop)));
    }

    @Override
    public void fence(TxId id, Loop loop, Answer<Integer> answer) {
        long deadlineMicros = loop.nowMicros() + control.paths().silence().patienceMicros();
        control.loop().execute(() -> fenceOnceBorn(id, deadlineMicros, answer.on(loop)));
    }

    @Override
    public void admin(String command, String arguments, Confirmation confirmation, Loop loop, Answer<String> answer) {
        admin.run(command, arguments, confirmation, answer.on(loop));
    }

    /**
     * A birth from the future would shut honest ids out of every later group. An honest one can seem to be from
     * there too, while this server has just restarted and has not yet heard the time, so it is given a while.
     */
    private void fenceOnceBorn(TxId id, long deadlineMicros, Answer<Integer> answer) {
        if (id.birth() <= clock.now()) {
            control.client()
                    .fence(
                            id.birth(),
                            onceServing(
                                    answer,
                                    directory ->
                                            answer.accept(directory.layout().highestGroup())));
        } else if (control.loop().nowMicros() < deadlineMicros) {
            control.loop()
                    .schedule(
                            control.paths().silence().tickMicros() * 5 / 2,
                            () -> fenceOnceBorn(id, deadlineMicros, answer));
        } else {
            // The answer of the directory's leader brings the time, and without one this server cannot judge.
            control.client().fence(0, onceServing(answer, directory -> answerForUnborn(id, directory, answer)));
        }
    }

    /** Until its restore has finished, a cluster cannot tell its own ids from those whose commits the backup holds. */
    private static Answer<Directory> onceServing(Answer<Integer> answer, Consumer<Directory> next) {
        return answer.after(directory -> {
            try {
                directory.provenance().admit(false);
            } catch (Refusal refusal) {
                answer.fail(refusal.problem());
                return;
            }
            next.accept(directory);
        });
    }

    /**
     * A store that is not heard may have run on for long while all the others were down, or its time may have leapt. A restored
     * cluster may replace one that was more restores away from its backup, and whose time was ahead for that reason.
     */
    private void answerForUnborn(TxId id, Directory directory, Answer<Integer> answer) {
        boolean knowsTheTime = directory.layout().members().stream()
                .allMatch(server ->
                        !server.member().store() || control.paths().liveness().isUp(server.id()));
        if (!knowsTheTime || id.birth() - clock.now() <= TxId.BIRTH_SLACK_MICROS) {
            answer.fail(new Problem(
                    Problem.Code.UNAVAILABLE, "the gateway's time has not yet reached the birth of the id"));
        } else if (directory.provenance().outcomesFrom() > 0) {
            answer.accept(OF_A_REPLACED_CLUSTER);
        } else {
            answer.fail(new Problem(
                    Problem.Code.INVALID, "the id was born in this cluster's future; is it from another cluster?"));
        }
    }
}
