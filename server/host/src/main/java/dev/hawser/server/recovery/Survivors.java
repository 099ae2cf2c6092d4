package dev.hawser.server.recovery;

import dev.hawser.replication.log.Position;
import dev.hawser.replication.offline.Archive;
import dev.hawser.replication.offline.SealedLog;
import dev.hawser.server.FolderMemory;
import dev.hawser.server.directory.GroupEntry;
import dev.hawser.server.store.safety.OfflineEras;
import dev.hawser.server.store.safety.OfflineGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The sealed replicas of one group. It picks the best log, and says whether that is sure to have every commit.
 *
 * <p><b>Why a sound majority is enough.</b> Take the voters of the best log's last change of members, committed or not, as Raft does. If
 * a majority of them is sealed and has forgotten nothing, each would vote for that log in a term above all others, and never answer an
 * older leader again. So the log could win an election, and a winner has every entry that was or ever will be committed. A winner also
 * commits its whole tail, so keeping that is a step which the group could have taken itself.
 */
final class Survivors {
    /** A store saves its clock every second. */
    private static final long CLOCK_SLACK_MICROS = 3_000_000;

    private final List<SealedFolder> folders;
    private final List<Replica> replicas = new ArrayList<>();
    private final @Nullable Replica best;

    private record Replica(SealedFolder folder, SealedLog log) {}

    /** The commands of one log, from its first through an index. */
    record Stretch(Archive archive, SealedLog log, long from, long through) {
        void replay(SealedLog.Player player) throws IOException {
            log.replay(archive, through, player);
        }
    }

    Survivors(int group, List<SealedFolder> folders) {
        this.folders = folders;
        for (SealedFolder folder : folders) {
            folder.logs().stream()
                    .filter(log -> log.group() == group)
                    .forEach(log -> replicas.add(new Replica(folder, log)));
        }
        best = replicas.stream()
                .max(Comparator.comparing(replica -> replica.log.last()))
                .orElse(null);
    }

    /** Returns the end of the best log. */
    Position last() {
        return best == null ? Position.START : best.log.last();
    }

    /** Returns the server that has the best log, or 0. */
    int source() {
        return best == null || last().index() == 0 ? 0 : best.folder.server();
    }

    /** Returns how far the best log is known to be committed. */
    long committedIndex() {
        return replicas.stream()
                .map(replica -> replica.log.committed())
                .filter(this::holds)
                .mapToLong(Position::index)
                .max()
                .orElse(0);
    }

    void replay(SealedLog.Player player) throws IOException {
        if (best != null) {
            best.log.replay(best.folder.archive(), last().index(), player);
        }
    }

    /** Returns the index from which {@link #replay} plays commands. */
    long firstReplayedIndex() throws IOException {
        return best == null ? 0 : best.log.firstCommandIndex(best.folder.archive());
    }

    /** Returns stretches, the earliest first, with all that any of the logs has of the best one's commands up to an index. They may overlap. */
    List<Stretch> stretchesThrough(long index) throws IOException {
        List<Stretch> all = new ArrayList<>();
        for (Replica replica : replicas) {
            Archive archive = replica.folder.archive();
            long through = Math.min(index, replica.log.agreesThrough(Objects.requireNonNull(best).log));
            long from = replica.log.firstCommandIndex(archive);
            if (from <= through && !replica.equals(best)) {
                // A group that has forked uses its terms again.
                through = Math.min(through, erasOf(replica).agreeThrough(erasOf(best)));
            }
            all.add(new Stretch(archive, replica.log, from, through));
        }
        all.sort(Comparator.comparingLong(Stretch::from));
        List<Stretch> needed = new ArrayList<>();
        long reached = 0;
        for (Stretch stretch : all) {
            if (stretch.through >= stretch.from && stretch.through > reached) {
                needed.add(stretch);
                reached = stretch.through;
            }
        }
        return needed;
    }

    /** Returns the index through which the server's log is of the group's history, or nothing if it has no log. */
    OptionalLong agreement(int server, OfflineGroup group) throws IOException {
        LongStream.Builder indexes = LongStream.builder();
        for (Replica replica : replicasOn(server)) {
            indexes.add(erasOf(replica).agreeThrough(group));
        }
        return indexes.build().min();
    }

    /** Tells whether the server has a log, and all that it knows to be committed is of the group's history. */
    boolean follows(int server, OfflineGroup group) throws IOException {
        for (Replica replica : replicasOn(server)) {
            OfflineEras eras = erasOf(replica);
            if (eras.agreeThrough(group)
                    < Math.max(1, Math.min(eras.index(), replica.log.committed().index()))) {
                return false;
            }
        }
        return !replicasOn(server).isEmpty();
    }

    private List<Replica> replicasOn(int server) {
        return replicas.stream()
                .filter(replica ->
                        replica.folder.server() == server && replica.log.last().index() > 0)
                .toList();
    }

    private static OfflineEras erasOf(Replica replica) throws IOException {
        var eras = new OfflineEras();
        replica.log.replay(replica.folder.archive(), replica.log.last().index(), eras);
        return eras;
    }

    /** Returns the reasons for which the best log may lack commits, as sentences, or none. */
    List<String> doubts(GroupEntry entry) {
        List<String> doubts = new ArrayList<>();
        List<Integer> voters = best == null || best.log.voters().isEmpty() ? entry.founders() : best.log.voters();
        List<String> flaws = new ArrayList<>();
        for (int voter : voters) {
            String flaw = flawOf(voter);
            if (!flaw.isEmpty()) {
                flaws.add("Server %d: %s.".formatted(voter, flaw));
            }
        }
        int sound = voters.size() - flaws.size();
        if (2 * sound <= voters.size()) {
            doubts.add("Only %d of its %d voters %s sealed and sound."
                    .formatted(sound, voters.size(), sound == 1 ? "is" : "are"));
            doubts.addAll(flaws);
        }
        if (isForked()) {
            doubts.add("It has gone on from old disks, without commits that a server or a client has seen.");
        }
        if (last().isBefore(entry.watermark())) {
            doubts.add("The directory knows of later entries than any sealed folder has.");
        }
        replicas.stream()
                .filter(replica -> last().isBefore(replica.log.watermark()) || !holds(replica.log.committed()))
                .forEach(replica -> doubts.add(
                        "Server %d knows of entries that the best log lacks.".formatted(replica.folder.server())));
        return doubts;
    }

    boolean isForked() {
        return replicas.stream().anyMatch(replica -> replica.log.forked());
    }

    /** Tells whether the best log may lack entries in its middle, as the group has served from old disks. */
    boolean mayHaveGoneOn() {
        return replicas.stream().anyMatch(replica -> replica.folder.hasForkedGroup());
    }

    private boolean holds(Position entry) {
        return best == null ? entry.index() == 0 : best.log.holds(entry);
    }

    /** Returns why the server's vote cannot be counted, or nothing. It may have several folders, as after a stand-in. */
    private String flawOf(int server) {
        return replicas.stream()
                .filter(replica -> replica.folder.server() == server)
                .map(this::flawOf)
                .min(Comparator.comparing(flaw -> !flaw.isEmpty()))
                .orElse(
                        folders.stream().anyMatch(folder -> folder.server() == server)
                                ? "It has nothing of the group"
                                : "It is not among the sealed folders");
    }

    private String flawOf(Replica replica) {
        SealedFolder folder = replica.folder;
        if (folder.hasForkedGroup()) {
            return "Its disk may have been rolled back, as a group on it has lost commits";
        } else if (!replica.log.flaw().isEmpty()) {
            return replica.log.flaw();
        } else if (isHeard(
                folder,
                heard -> heard.flushes() > folder.flushes()
                        && heard.time() >= folder.memory().trustedAt())) {
            return "Its disk was rolled back, as another server has heard of later writes to it";
        }
        // An admission that it lacks is also that of its own last start, unless the server was heard after this
        // folder's time.
        boolean isReplaced = best != null
                && best.log.admissions().isReplaced(folder.server(), replica.log.last())
                && isHeard(
                        folder,
                        heard -> heard.time() > folder.memory().time() + CLOCK_SLACK_MICROS
                                && heard.flushes() < folder.flushes());
        return isReplaced ? "It has run on another disk since" : "";
    }

    private boolean isHeard(SealedFolder folder, Predicate<FolderMemory.Heard> what) {
        return folders.stream()
                .flatMap(witness -> witness.memory().stores().stream())
                .anyMatch(heard -> heard.store() == folder.server() && what.test(heard));
    }
}
