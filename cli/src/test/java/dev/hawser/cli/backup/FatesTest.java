package dev.hawser.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.replication.log.Position;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.Colocation;
import dev.hawser.server.directory.Command;
import dev.hawser.server.directory.Directory;
import dev.hawser.server.directory.DirectoryState;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.IndexDefinition;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.directory.Member;
import dev.hawser.server.directory.OfflineDirectory;
import dev.hawser.server.directory.Quota;
import dev.hawser.server.directory.ReadOnly;
import dev.hawser.server.directory.Revocation;
import dev.hawser.server.directory.ServerEntry.Standing;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.directory.Ticket;
import dev.hawser.server.store.safety.GroupState;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The one list of what becomes of each piece of a cluster's state. Whoever adds a piece must decide whether a backup holds it, in {@link
 * Manifest}, and whether a recovery keeps it, in {@link OfflineDirectory}.
 */
class FatesTest {
    /** What is exported is also restored, and what is restored is also recovered. A recovery here is one that loses nothing. */
    private enum Fate {
        /** Each cluster makes its own, perhaps from its predecessor's. */
        RENEWED("""
                Directory: cluster history provenance releases
                Layout: balancing groups storeSet merges splits
                GroupState: index eras term batchNumber storeSetVersion last closed decided indexes expectedGroups
                GroupState: feedRoom entryRoom prefetcher commitApplier
                """),
        /** A recovery finishes or undoes what was under way. */
        SETTLED("""
                ShareEntry: deleting movingTo callingOff deletionAskedAt
                GroupState: undecided moves isFinal
                """),
        /** A restored cluster starts without these: it takes writes, has no drains or outcomes, and places shares anew. */
        RECOVERED("""
                DirectoryState: fencedThrough orders chronicle
                Directory: secret placement readOnly
                Layout: replicas servers
                ShareEntry: id group firstGroup moves
                GroupState: ledger returned ages pastForces retiredGroups bornAfter hasHistory highestPartner
                GroupState: deletionVersion readOnly deleted
                """),
        RESTORED("""
                Directory: revocations indexes colocations quotas
                ShareEntry: generation filler
                GroupState: uniqueIndexes consumers
                """),
        /** Leases are among the objects, but an import or a restore gives them tokens that nobody holds. A recovery keeps those. */
        EXPORTED("""
                ShareEntry: name
                GroupState: objects
                """),
        LISTED_BY_ITS_PARTS("""
                DirectoryState: directory
                Directory: layout shares
                """);

        private final String lines;

        Fate(String lines) {
            this.lines = lines;
        }

        List<String> piecesOf(Class<?> type) {
            return lines.lines()
                    .filter(line -> line.startsWith(type.getSimpleName() + ":"))
                    .flatMap(line -> Stream.of(line.split(" ", -1)).skip(1))
                    .toList();
        }
    }

    @Test
    void everyPieceHasOneFate() {
        assertThat(List.<Class<?>>of(
                        DirectoryState.class, Directory.class, Layout.class, ShareEntry.class, GroupState.class))
                .allSatisfy(type -> assertThat(Stream.of(Fate.values()).flatMap(fate -> fate.piecesOf(type).stream()))
                        .containsExactlyInAnyOrderElementsOf(fieldsOf(type)));
    }

    @Test
    void aBackupHasRoomForWhatIsRestored() {
        assertThat(fieldsOf(Manifest.class)).containsAll(Fate.RESTORED.piecesOf(Directory.class));
    }

    @Test
    void aRecoveryKeepsWhatTheListSaysOfTheDirectory() throws ReflectiveOperationException {
        List<Member> members = IntStream.rangeClosed(1, 4)
                .mapToObj(id -> new Member(id, "port-" + id + ":7400", id < 4, true, ""))
                .toList();
        DirectoryState before = busyState(members);
        var offline = new OfflineDirectory();
        offline.restore(OfflineDirectory.checkpointOf(before));

        DirectoryState after =
                offline.successor(8, members.subList(0, 3), 1, group -> new Position(1, 1), 100, null, Long.MAX_VALUE);

        assertKept(before, after);
        assertKept(before.directory(), after.directory());
        assertKept(before.directory().layout(), after.directory().layout());
    }

    private static DirectoryState busyState(List<Member> members) {
        var state = new DirectoryState(Directory.founded(new Founding(7, members, 1, 2)), 50);
        for (Command command : List.of(
                new Command.CreateIndex(new IndexDefinition("numbers", "*", "slots", "number", true), 100),
                new Command.Colocate(new Colocation("north", List.of("north/*"), 2)),
                new Command.SetQuota(Quota.ofShares("scratch/*", 1 << 20, 5)),
                new Command.Revoke(new Revocation(Revocation.Kind.SUBJECT, "thief", 1, 2), 0),
                new Command.SetStanding(3, Standing.DRAINING),
                new Command.SetStanding(4, Standing.LEAVING),
                new Command.SetReadOnly(new ReadOnly(true, 5)))) {
            long version = state.directory().version();
            var order = new Command.Ordered(new Ticket(version, version, 0), "operator", command);
            state = new Command.Dated(new Chronicle.Dating(version, version), order).applyTo(state);
        }
        return state;
    }

    private static void assertKept(Record before, Record after) throws ReflectiveOperationException {
        for (RecordComponent piece : before.getClass().getRecordComponents()) {
            if (Stream.of(Fate.RECOVERED, Fate.RESTORED)
                    .anyMatch(fate -> fate.piecesOf(before.getClass()).contains(piece.getName()))) {
                assertThat(piece.getAccessor().invoke(after))
                        .as(piece.getName())
                        .isEqualTo(piece.getAccessor().invoke(before));
            }
        }
    }

    private static List<String> fieldsOf(Class<?> type) {
        return Stream.concat(
                        Stream.of(type.getDeclaredFields()),
                        Stream.of(type.getSuperclass().getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .map(Field::getName)
                .toList();
    }
}
