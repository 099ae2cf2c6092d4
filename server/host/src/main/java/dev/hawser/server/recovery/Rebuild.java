package dev.hawser.server.recovery;

import dev.hawser.replication.StateMachine;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.offline.Archive;
import dev.hawser.server.FolderMemory;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.DirectoryState;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.directory.Lineage;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.Merges;
import dev.hawser.server.directory.OfflineDirectory;
import dev.hawser.server.directory.Provenance;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.peers.Progress;
import dev.hawser.server.shares.IdRanges;
import dev.hawser.server.store.history.CarriedHistory;
import dev.hawser.server.store.history.HeldBlocks;
import dev.hawser.server.store.history.OfflineHistory;
import dev.hawser.server.store.safety.OfflineGroup;
import dev.hawser.server.store.safety.OfflineShares;
import dev.hawser.server.store.safety.OfflineVotes;
import dev.hawser.server.store.safety.OfflineVotes.Dropped;
import dev.hawser.server.store.safety.OfflineVotes.Unshared;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The whole state of a cluster, as far as its sealed folders have it, in memory. It knows what may be lost before its file is finished. */
public final class Rebuild {
    private final List<SealedFolder> folders;
    private final OfflineDirectory directory = new OfflineDirectory();
    private final NavigableMap<Integer, OfflineGroup> groups = new TreeMap<>();

    /** The retired groups. They are a part of the survivor's state, and have no log. */
    private final Map<Integer, OfflineGroup> retired = new TreeMap<>();

    private final List<Survivors> survivors = new ArrayList<>();
    private final NavigableMap<Integer, List<String>> doubts = new TreeMap<>();
    private final Archive into;
    private final Archive.Writer writer;
    private final long historySection;

    private final List<HeldBlocks> replayed = new ArrayList<>();
    private final List<CarriedHistory.Kept> kept = new ArrayList<>();
    private long afterRetiredGroups;
    private long lastTime;
    private @Nullable Losses losses;

    /** Replays each group's best log, and makes the groups agree. The history of that goes into the empty file, which {@link #write} finishes. */
    public Rebuild(List<SealedFolder> folders, Archive into, long timeOfDayMicros) throws IOException {
        this.folders = folders;
        this.into = into;
        requireOneCluster();
        writer = FileKind.RECOVERED.begin(into);
        replayDirectory();
        try {
            long wholeSection = writer.add(pieces -> {
                var history = new OfflineHistory(pieces, timeOfDayMicros);
                recordEarlierHistory(history, true);
                afterRetiredGroups = writer.offset();
                List<HeldBlocks> ofRetiredGroups = history.takeRecorded();
                recordEarlierHistory(history, false);
                rebuildGroups(history);
                replayed.addAll(history.takeRecorded());
                replayed.addAll(trustsRetiredLogs() ? ofRetiredGroups : List.of());
            });
            historySection = trustsRetiredLogs() ? wholeSection : afterRetiredGroups;
            for (Map.Entry<Integer, OfflineGroup> group : withRetired().entrySet()) {
                chooseFiles(group.getKey(), group.getValue());
            }
        } catch (UncheckedIOException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    /** After a loss, a retired group's best log may be of another history than its final state. */
    private boolean trustsRetiredLogs() {
        return !doubts.containsKey(Merges.SURVIVOR);
    }

    /**
     * Records what other logs have from before the best one's checkpoint. No store's files may have that, if the best store has caught up by
     * this checkpoint and the others have lost power. It comes first, so that its states are garbage when the memory is needed.
     */
    private void recordEarlierHistory(OfflineHistory history, boolean ofRetiredGroups) throws IOException {
        for (int number = 1; number <= directory().layout().highestGroup(); number++) {
            GroupEntry entry = directory().layout().group(number);
            var replicas = new Survivors(number, folders);
            long end;
            if (directory().layout().isRetired(number) != ofRetiredGroups) {
                continue;
            } else if (!ofRetiredGroups) {
                end = replicas.firstReplayedIndex() - 1;
            } else if (replicas.doubts(entry).isEmpty()) {
                // Its final state comes from the survivor's log, which has none of its history.
                end = replicas.last().index();
            } else {
                // Most of its logs have been deleted, so the best one's tail may be a deposed leader's.
                end = replicas.committedIndex();
            }
            for (Survivors.Stretch stretch : replicas.stretchesThrough(end)) {
                stretch.replay(new OfflineGroup(number, entry.bornAfter(), end, history));
                // The blocks within one piece must not overlap.
                history.flush();
            }
        }
    }

    private void rebuildGroups(OfflineHistory history) throws IOException {
        for (GroupEntry entry : directory.directory().layout().groups()) {
            if (entry.number() != Directory.GROUP) {
                replay(entry, history);
            }
        }
        lastTime = findLastTime();
        groups.values().forEach(group -> group.leapTo(lastTime + Lineage.LEAP_MICROS));
        losses = reconcile();
        if (!losses.isEmpty()) {
            long end = groups.values().stream()
                    .mapToLong(OfflineGroup::highestTime)
                    .max()
                    .orElseThrow();
            groups.values().forEach(group -> group.leaveGapAfter(end));
        }
        withRetired().values().forEach(group -> group.begin(directory().layout().highestGroup()));
        history.flush();
    }

    public Losses losses() {
        return Objects.requireNonNull(losses);
    }

    /** Returns the history that a new cluster of these servers would lack. */
    public LeftHistory historyLeftBy(List<Member> members) {
        List<Integer> stores =
                members.stream().filter(Member::store).map(Member::id).toList();
        return LeftHistory.of(folders, replayed, kept, directory().layout(), stores);
    }

    /** Returns the old cluster's directory, with the shares that remain. */
    public Directory directory() {
        return directory.directory();
    }

    /** Returns the highest cluster time that any of the folders knows. */
    public long lastTime() {
        return lastTime;
    }

    /** Returns the time up to which it has every commit, which is the highest of all if nothing is lost. */
    public long completeThrough() {
        return losses().isEmpty() ? Long.MAX_VALUE : Math.min(Losses.completeThrough(losses().groups()), lastTime);
    }

    /** Returns the servers whose folders it has, in order. */
    public List<Integer> sources() {
        return folders.stream().map(SealedFolder::server).distinct().sorted().toList();
    }

    public long objectCount() {
        return groups.values().stream().mapToLong(OfflineGroup::objectCount).sum();
    }

    /**
     * Writes the new cluster, whatever is lost.
     *
     * @param cluster a random number other than 0
     * @throws IllegalArgumentException if the servers are too few for the replicas
     */
    public RecoveredCluster write(long cluster, List<Member> members, int replicas) throws IOException {
        IdRanges closed = losses().isEmpty()
                ? null
                : IdRanges.of(
                        losses().closed().stream().map(ShareEntry::id).sorted().toList());
        directory.record(folders.stream()
                .flatMap(folder -> folder.revocations().stream())
                .toList());
        DirectoryState first = directory.successor(
                cluster, members, replicas, this::startOf, lastTime + Lineage.LEAP_MICROS, closed, completeThrough());
        List<Long> sections = new ArrayList<>();
        sections.add(writer.add(sink -> sink.accept(OfflineDirectory.checkpointOf(first))));
        for (int number = 1; number <= directory().layout().highestGroup(); number++) {
            OfflineGroup group = groups.get(number);
            if (group == null) {
                sections.add(writer.add(sink -> {}));
                continue;
            }
            sections.add(writer.add(sink -> {
                StateMachine.Checkpoint checkpoint = group.checkpoint();
                for (byte[] chunk = checkpoint.nextChunk(); chunk != null; chunk = checkpoint.nextChunk()) {
                    sink.accept(chunk);
                }
            }));
        }
        List<RecoveredCluster.Roomy> roomy = folders.stream()
                .filter(store -> folders.stream()
                        .allMatch(folder -> folder.server() != store.server()
                                || (CarriedHistory.fits(writer.offset(), folder.freeBytes())
                                        && folder.limits().keepsAsMuchAs(store.limits()))))
                .map(store -> new RecoveredCluster.Roomy(store.server(), store.limits()))
                .toList();
        var recovered = new RecoveredCluster(
                into,
                directory().cluster(),
                sources(),
                first.directory(),
                sections,
                historySection,
                kept,
                Objects.requireNonNull(groups.get(1)).unreadAfter(),
                roomy);
        writer.finish(recovered.manifest());
        return recovered;
    }

    /** If a group may have lost commits, the files of a store without the best log may be from a fork, unless its own log shows otherwise. */
    private void chooseFiles(int number, OfflineGroup group) throws IOException {
        int holder = retired.containsKey(number) ? Merges.SURVIVOR : number;
        Survivors ofHolder = survivors.get(holder);
        List<Integer> trusted = new ArrayList<>();
        for (int server : sources()) {
            if (!doubts.containsKey(holder) || server == ofHolder.source()) {
                trusted.add(server);
                continue;
            }
            OptionalLong agreement = survivors.get(number).agreement(server, group);
            if (agreement.isPresent()) {
                kept.add(new CarriedHistory.Kept(
                        number, Math.min(agreement.getAsLong(), group.recordedAfter()), List.of(server)));
            } else if (ofHolder.follows(server, Objects.requireNonNull(groups.get(holder)))) {
                trusted.add(server);
            }
        }
        kept.add(new CarriedHistory.Kept(number, group.recordedAfter(), trusted));
    }

    /** Terms and indexes go on from the old log's, so that what clients and witnesses know of it stays true. */
    private Position startOf(int number) {
        Position last = survivors.get(number).last();
        OfflineGroup group = groups.get(number);
        return new Position(last.term() + 1, Math.max(last.index(), group == null ? 0 : group.index()) + 1);
    }

    private void requireOneCluster() throws IOException {
        SealedFolder first = folders.get(0);
        for (SealedFolder folder : folders) {
            if (folder.label().cluster() != first.label().cluster()) {
                throw new IOException("%s is from %s, and %s from %s. Give the files of one cluster."
                        .formatted(
                                first.archive().name(),
                                first.label().describe(),
                                folder.archive().name(),
                                folder.label().describe()));
            }
        }
    }

    private void replayDirectory() throws IOException {
        var replicas = new Survivors(Directory.GROUP, folders);
        survivors.add(replicas);
        replicas.replay(directory);
        List<SealedFolder> withCopies =
                folders.stream().filter(folder -> folder.directory() != null).toList();
        Directory newest = withCopies.stream()
                .map(folder -> Objects.requireNonNull(folder.directory()))
                .max(Comparator.comparingLong(Directory::version))
                .orElse(null);
        boolean isLogBehind = newest != null && directory.adopt(newest);
        if (directory.isEmpty()) {
            throw new IOException(
                    "None of these folders has a whole directory. Add the sealed folder of any other server, or restore a backup.");
        } else if (directory().provenance().phase() != Provenance.Phase.SERVING) {
            throw new IOException("This cluster was still being restored. Restore the same backup into a new one.");
        }
        doubt(Directory.GROUP, replicas.doubts(directory().layout().group(Directory.GROUP)));
        if (isLogBehind) {
            doubt(Directory.GROUP, List.of("A server's copy of the directory is later than the best log."));
        }
        for (SealedFolder folder : withCopies) {
            if (!directory()
                    .history()
                    .holds(Objects.requireNonNull(folder.directory()).history().bookmark())) {
                doubt(
                        Directory.GROUP,
                        List.of("Server %d has another history of the directory.".formatted(folder.server())));
            } else {
                directory.consult(Objects.requireNonNull(folder.directory()));
            }
        }
    }

    private void replay(GroupEntry entry, OfflineHistory history) throws IOException {
        int number = entry.number();
        var replicas = new Survivors(number, folders);
        survivors.add(replicas);
        if (retired.containsKey(number)) {
            askWitnesses(number, retired.get(number));
            if (replicas.isForked()) {
                doubt(number, List.of());
            }
            return;
        } else if (directory().layout().isRetired(number)) {
            directory.revive(number);
            doubt(Merges.SURVIVOR, List.of("It lacks groups that were merged into it."));
        }
        var group = new OfflineGroup(number, entry.bornAfter(), replicas.committedIndex(), history);
        groups.put(number, group);
        replicas.replay(group);
        retired.putAll(group.keepRetiredGroups(directory().layout()::isRetired));
        // An added group serves nobody until the directory knows of its first leader.
        if (entry.addedIn() == 0 || entry.led() || doubts.containsKey(Directory.GROUP)) {
            doubt(number, replicas.doubts(entry));
            askWitnesses(number, group);
            if (doubts.containsKey(number) && replicas.mayHaveGoneOn()) {
                group.distrustTimes();
            }
        }
    }

    private void askWitnesses(int number, OfflineGroup group) {
        for (SealedFolder witness : folders) {
            for (Progress seen : witness.memory().commits()) {
                if (seen.bookmark().group() == number && group.hasLost(seen)) {
                    doubt(number, List.of("Server %d has seen it commit more.".formatted(witness.server())));
                    if (!group.endsInEraOf(seen)) {
                        group.distrustTimes();
                    }
                }
            }
        }
    }

    private NavigableMap<Integer, OfflineGroup> withRetired() {
        var all = new TreeMap<>(groups);
        all.putAll(retired);
        return all;
    }

    private long findLastTime() {
        long time = directory.timeReached();
        for (OfflineGroup group : groups.values()) {
            time = Math.max(time, group.highestTime());
        }
        for (SealedFolder folder : folders) {
            time = folder.memory().stores().stream()
                    .mapToLong(FolderMemory.Heard::time)
                    .reduce(Math.max(time, folder.memory().time()), Math::max);
        }
        return time;
    }

    /** What one group knows of another can show a loss that no folder admits to, such as that of volumes which were all rolled back. */
    private Losses reconcile() {
        var votes = new OfflineVotes(withRetired());
        // This comes first, as the decisions make the logs longer.
        Set<Integer> shortLogs = votes.findShortLogs();
        shortLogs.forEach(group -> doubt(group, List.of("It has told other groups of more than its log has.")));
        votes.findUnnamedTears(shortLogs).forEach(group -> doubt(group, List.of(Losses.UNNAMED_TEARS)));
        List<Dropped> aborted = votes.decideAll();
        List<Unshared> torn = votes.findTorn();
        for (Unshared commit : torn) {
            commit.missingFrom().forEach(group -> doubt(group, List.of("It lacks commits that other groups have.")));
        }
        List<OfflineShares.Outcome> shares = OfflineShares.reconcile(groups, directory);
        for (OfflineShares.Outcome share : shares) {
            if (share.lostBy() != 0) {
                doubt(share.lostBy(), List.of("It lacks shares that have moved to it."));
            }
            if (share.isNameless()) {
                doubt(Directory.GROUP, List.of("It lacks shares that a group has."));
            }
        }
        IntStream.concat(
                        folders.stream()
                                .flatMap(folder -> folder.logs().stream())
                                .filter(log -> log.last().index() > 0)
                                .mapToInt(log -> log.group()),
                        shares.stream()
                                .flatMap(share -> share.possibleHolders().stream())
                                .mapToInt(group -> group))
                .filter(group -> group > directory().layout().highestGroup())
                .forEach(group -> doubt(group, List.of()));
        List<Losses.Group> lossy = new ArrayList<>();
        for (Map.Entry<Integer, List<String>> doubted : doubts.entrySet()) {
            int number = doubted.getKey();
            OfflineGroup group = groups.get(number);
            lossy.add(new Losses.Group(
                    number,
                    number < survivors.size() ? survivors.get(number).source() : 0,
                    group == null ? 0 : group.completeThrough(),
                    doubted.getValue()));
        }
        // The votes alone commit an attempt, so one whose vote is lost may have been confirmed, and sound groups lack
        // it too.
        List<Dropped> dropped = aborted.stream()
                .filter(part -> isAnyDoubted(part.attempt().missingFrom()))
                .toList();
        Set<Integer> unwritten =
                dropped.stream().flatMap(part -> part.shares().stream()).collect(Collectors.toSet());
        List<ShareEntry> lacking = shares.stream()
                .filter(share -> share.lostBy() != 0
                        || share.isNameless()
                        || unwritten.contains(share.share().id())
                        || isAnyDoubted(List.copyOf(share.possibleHolders())))
                .map(OfflineShares.Outcome::share)
                .toList();
        return new Losses(
                lossy,
                lacking,
                findPartners(votes, lossy, Set.copyOf(lacking)),
                shares.stream()
                        .filter(OfflineShares.Outcome::isNameless)
                        .map(OfflineShares.Outcome::share)
                        .toList(),
                torn,
                dropped.stream().map(Dropped::attempt).distinct().toList());
    }

    private List<ShareEntry> findPartners(OfflineVotes votes, List<Losses.Group> lossy, Set<ShareEntry> lacking) {
        long completeThrough = Losses.completeThrough(lossy);
        return directory().shares().stream()
                .filter(share -> !lacking.contains(share) && votes.mayShareCommitsAfter(share, completeThrough))
                .toList();
    }

    private boolean isAnyDoubted(List<Integer> some) {
        return !Collections.disjoint(doubts.keySet(), some);
    }

    private void doubt(int group, List<String> reasons) {
        if (retired.containsKey(group)) {
            // The survivor's shares have gone on from what that group lacked.
            Objects.requireNonNull(groups.get(Merges.SURVIVOR)).distrustTimes();
            doubt(Merges.SURVIVOR, List.of("Group %d had lost commits before it was merged into it.".formatted(group)));
            return;
        }
        boolean isUnknown = group > directory().layout().highestGroup();
        if (isUnknown) {
            doubt(Directory.GROUP, List.of("It lacks groups that were added."));
        }
        for (String reason :
                isUnknown ? List.of("The directory has lost that it was added, so nothing of it is kept.") : reasons) {
            List<String> known = doubts.computeIfAbsent(group, unused -> new ArrayList<>());
            if (!known.contains(reason)) {
                known.add(reason);
            }
        }
    }
}
