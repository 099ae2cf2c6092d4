package dev.hawser.server.store.safety;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.objects.Write;
import dev.hawser.server.memory.Heap;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.shares.ShareObjects;
import dev.hawser.server.store.log.Command;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What passes in a batch whose leader has found some server's heap full. */
class FullClusterTest {
    private static final Key SLOT = Key.of("slot1");
    private static final Key FREE_SLOT = Key.of("slot2");
    private static final Key COUNT = Key.of("count");
    private static final Key LIST = Key.of("list");
    private static final Vote NO_ROOM = new Vote.No(Denial.of(Denial.Reason.CLUSTER_FULL));

    private final ScriptedGroup group = new ScriptedGroup();

    @BeforeEach
    void storeSomeObjects() {
        group.commit(group.attempt(put(SLOT, 100), new Change.Add(COUNT, 1), placeFirst("a"), placeFirst("b")));
    }

    @Test
    void everyKindOfGrowthIsDenied() {
        List<Write> growing = List.of(
                put(FREE_SLOT, 1),
                put(SLOT, 101),
                new Change.Patch(SLOT, Fields.of("seal", new byte[1])),
                new Change.Add(FREE_SLOT, 1),
                new Write.Append(Key.of("queue"), Fields.NONE),
                placeFirst("c"));

        growing.forEach(write -> assertThat(whileFull(group.attempt(write))).containsExactly(NO_ROOM));
    }

    @Test
    void whatDoesNotGrowTheDataCommits() {
        List<List<Write>> harmless = List.of(
                List.of(put(SLOT, 100)),
                List.of(new Change.Patch(SLOT, cargo(99))),
                List.of(new Change.Add(COUNT, 1 << 30)),
                List.of(placeFirst("a")),
                List.of(new Change.Delete(SLOT), put(FREE_SLOT, 99)),
                List.of(new Change.Delete(FREE_SLOT), new Write.Unplace(LIST, Key.of("a"))));

        harmless.forEach(writes -> assertThat(whileFull(group.attempt(writes.toArray())))
                .singleElement()
                .isInstanceOf(Vote.Committed.class));
    }

    @Test
    void oneDeleteMakesRoomOnlyOnce() {
        List<@Nullable Vote> votes = whileFull(
                group.attempt(new Change.Delete(SLOT), put(FREE_SLOT, 100)),
                group.attempt(new Change.Delete(SLOT), put(Key.of("slot3"), 100)));

        assertThat(votes.get(0)).isInstanceOf(Vote.Committed.class);
        assertThat(votes.get(1)).isEqualTo(NO_ROOM);
    }

    @Test
    void theNoIsFinalButTheNextBatchMayGrowTheDataAgain() {
        Attempt denied = group.attempt(put(FREE_SLOT, 1));
        whileFull(denied);
        group.restartFromCheckpoint();

        assertThat(group.commit(denied)).isEqualTo(NO_ROOM);
        assertThat(group.commit(group.attempt(put(FREE_SLOT, 1)))).isInstanceOf(Vote.Committed.class);
    }

    @Test
    void theCountOfTheDataSurvivesACheckpointAndReturnsToWhereItWas() {
        long before = group.state().share(ScriptedGroup.SHARE).leastBytes();
        group.commit(group.attempt(put(FREE_SLOT, 5_000), put(Key.of("slot3"), 1)));
        group.commit(group.attempt(new Change.Patch(FREE_SLOT, cargo(9_000)), new Change.Delete(Key.of("slot3"))));
        long grown = group.state().share(ScriptedGroup.SHARE).leastBytes();
        group.restartFromCheckpoint();
        assertThat(group.state().share(ScriptedGroup.SHARE).leastBytes())
                .isEqualTo(grown)
                .isGreaterThan(before + 9_000);

        group.commit(group.attempt(new Change.Delete(FREE_SLOT)));
        group.apply(new Command.Forget(0, 0, group.state().last()));
        assertThat(group.state().share(ScriptedGroup.SHARE).leastBytes()).isEqualTo(before);
    }

    @Test
    void noRoomIsSetAsideForALogOfASharesOwnStructures() {
        var heap = new Heap(1 << 30, false, 0);
        Heap.Use use = group.state().heapUse();
        heap.noteReplica(1, use);
        long ownBytes = (long) ShareObjects.OWN_BYTES * group.state().shareCount();
        long loggedBytes = use.objectBytes() + use.historyBytes();

        assertThat(use.objectBytes()).isLessThan(ownBytes);
        assertThat(heap.report().dataBytes()).isEqualTo(ownBytes + loggedBytes * 3 / 2);
    }

    @Test
    void aSharesOwnStructuresCountOnceBesideAGatewayAndForTheOtherServers() {
        var heap = new Heap(1 << 30, true, 0);
        heap.noteReplica(1, new Heap.Use(0, 0, 3 << 20));

        assertThat(heap.report().dataBytes()).isEqualTo(3 << 20);
        assertThat(heap.room().costOf(heap.room().replicas().get(0))).isEqualTo(3 << 20);
    }

    private List<@Nullable Vote> whileFull(Attempt... attempts) {
        List<Command> commands = new ArrayList<>();
        for (Attempt attempt : attempts) {
            commands.add(new Command.Validate(List.of(1), attempt, true));
        }
        return group.apply(group.state().last() + 10, true, commands).votes();
    }

    private static Write put(Key key, int bytes) {
        return new Change.Put(key, cargo(bytes));
    }

    private static byte[] cargo(int bytes) {
        return Fields.of("cargo", new byte[bytes]);
    }

    private static Write placeFirst(String element) {
        return new Write.Place(LIST, Key.of(element), Write.Where.FIRST, Key.EMPTY, false);
    }
}
