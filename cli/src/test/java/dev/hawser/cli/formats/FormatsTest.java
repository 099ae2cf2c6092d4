package dev.hawser.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.server.peers.AttemptId;
import dev.hawser.server.peers.ToGroup;
import dev.hawser.server.peers.ToHistory;
import dev.hawser.server.peers.ToHub;
import dev.hawser.server.peers.ToLane;
import dev.hawser.server.peers.ToServer;
import dev.hawser.server.store.log.Batch;
import dev.hawser.server.store.log.Command;
import dev.hawser.server.store.safety.Applier;
import dev.hawser.server.store.safety.Decider;
import dev.hawser.server.store.safety.GroupCheckpoint;
import dev.hawser.server.store.safety.GroupState;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Fails when a format changes and its version does not. Two releases would then take each other's bytes for their own,
 * instead of refusing them. {@code docs/format-versions.txt} has the fingerprint of each version.
 */
class FormatsTest {
    private static final Path VERSIONS = Path.of("../docs/format-versions.txt");

    @Test
    void betweenAProcessAndAGateway() throws Exception {
        var fingerprint = new Fingerprint()
                .specimensOf("kernel.wire.ToGateway", "kernel.wire.ToProcess", "kernel.objects.LogEntry")
                .bytes(Specimens.of(Doubt.class).stream().map(Doubt::toObject).toList());
        assertUnchanged("client", Versions.CLIENT.newest(), fingerprint);
    }

    @Test
    void betweenServers() throws Exception {
        var fingerprint = replicated()
                .specimensOf(
                        "server.host.mesh.Greeting",
                        "replication.message.Envelope",
                        "server.peers.ToGroup",
                        "server.peers.ToHistory",
                        "server.peers.ToHub",
                        "server.peers.ToLane",
                        "server.peers.ToServer");
        assertUnchanged("peers", Versions.CLUSTER.newest(), fingerprint);
    }

    /** The directory's file is the first that a server reads, so its version stands for the whole folder. */
    @Test
    void inADataFolder() throws Exception {
        var fingerprint = replicated().specimensOf("replication.wal.LogRecord").bytes(List.of(flush()));
        assertUnchanged("folder", Versions.CLUSTER.newest(), fingerprint);
    }

    /** The fingerprints hold only the writers. Random values often break some rule, or are normalized, so one of each kind must do. */
    @ParameterizedTest
    @ValueSource(
            classes = {
                ToGateway.class,
                ToProcess.class,
                ToGroup.class,
                ToHistory.class,
                ToHub.class,
                ToLane.class,
                ToServer.class,
                Command.class,
                dev.hawser.server.directory.Command.class
            })
    void everyKindIsReadBackAsItWasWritten(Class<?> family) throws Exception {
        Method read = family.getMethod("read", ByteReader.class);
        Method write = family.getMethod("write", ByteWriter.class);
        Set<Class<?>> all = new HashSet<>();
        Set<Class<?>> readBack = new HashSet<>();
        for (Object specimen : Specimens.of(family)) {
            all.add(specimen.getClass());
            var written = new ByteWriter();
            write.invoke(specimen, written);
            var in = new ByteReader(written.toArray());
            try {
                var again = new ByteWriter();
                write.invoke(read.invoke(null, in), again);
                if (!in.hasMore() && Arrays.equals(again.toArray(), written.toArray())) {
                    readBack.add(specimen.getClass());
                }
            } catch (InvocationTargetException refused) {

                assertThat(refused).hasCauseInstanceOf(MalformedException.class);
            }
        }

        // A hello of a random version is not read to its end. WireVectorsTest has real ones.
        all.remove(ToGateway.Hello.class);
        assertThat(readBack).containsAll(all);
    }

    @Test
    void inABackup() throws Exception {
        var fingerprint =
                new Fingerprint().specimensOf("cli.backup.Manifest", "cli.backup.Block", "cli.backup.LoggedIncrement");
        assertUnchanged("backup", version("cli.backup.BackupFile", "FORMAT"), fingerprint);
    }

    /** An operator goes by this table to choose how to upgrade, and whether a backup can be taken back. */
    @Test
    void theTableOfReleasesHasARowForThisOneWithItsFormats() throws Exception {
        String release = Files.readAllLines(Path.of("../pom.xml")).stream()
                .filter(line -> line.contains("<version>"))
                .findFirst()
                .orElseThrow()
                .replaceAll("</?version>|\\s", "");

        assertThat(Files.readAllLines(Path.of("../docs/operations.md")))
                .contains("| %s | %d | %d | %d | %d |"
                        .formatted(
                                release,
                                Versions.CLIENT.newest(),
                                Versions.CLUSTER.newest(),
                                Versions.CLUSTER.newest(),
                                version("cli.backup.BackupFile", "FORMAT")));
    }

    private static int version(String className, String constant) throws ReflectiveOperationException {
        Field field = Class.forName("dev.hawser." + className).getDeclaredField(constant);
        field.setAccessible(true);
        return field.getInt(null);
    }

    private static void assertUnchanged(String format, int version, Fingerprint fingerprint) throws Exception {
        String prefix = format + " " + version + " ";
        List<String> known = Files.readAllLines(VERSIONS).stream()
                .filter(line -> line.startsWith(prefix))
                .toList();
        assertThat(known)
                .withFailMessage("Add the line '%s%s' to %s", prefix, fingerprint, VERSIONS)
                .isNotEmpty();
        assertThat(known)
                .withFailMessage(
                        "The format '%s' has changed. Raise its version, as docs/releasing.md says. Only if no release has version %d, change its fingerprint in %s to %s",
                        format, version, VERSIONS, fingerprint)
                .containsExactly(prefix + fingerprint);
    }

    /** Logs and checkpoints are both saved and sent to other servers. */
    private static Fingerprint replicated() throws ReflectiveOperationException {
        return new Fingerprint()
                .specimensOf(
                        "server.directory.group.Request",
                        "server.store.log.Command",
                        "server.store.history.Block",
                        "replication.checkpoint.CheckpointHeader")
                .bytes(List.of(new Batch.Header(2, 40, 3, 300, 200)
                        .write(new ByteWriter())
                        .toArray()))
                .bytes(feedAndCheckpointOfAGroup());
    }

    /** The group has objects, a delete, a commit, a no, a fence, and attempts that are prepared and parked. */
    private static List<byte[]> feedAndCheckpointOfAGroup() {
        byte[] object = Counter.holding(1);
        Attempt parked = attempt(4, new Change.Put(Key.of("d"), object));
        List<Command> commands = List.of(
                new Command.Validate(
                        List.of(1),
                        attempt(1, new Change.Put(Key.of("a"), object), new Change.Put(Key.of("b"), object)),
                        false),
                new Command.Validate(List.of(1), attempt(2, new Change.Delete(Key.of("a"))), false),
                new Command.Validate(List.of(1, 2), attempt(3, new Change.Add(Key.of("c"), 5)), false),
                new Command.Validate(List.of(1, 2), parked, false),
                new Command.Park(AttemptId.of(parked)),
                new Command.Deny(AttemptId.of(attempt(5)), Denial.of(Denial.Reason.ABANDONED)),
                new Command.Fence(attempt(6).id()));
        var state = new GroupState(0);
        List<byte[]> pieces = new ArrayList<>();
        for (Command command : commands) {
            Decider.Draft draft = new Decider(state, 1).begin(state.last() + 1_000, 0, 0);
            draft.decide(command);
            byte[] batch = draft.finish();
            pieces.add(batch);
            pieces.add(Applier.apply(state, state.index() + 1, batch).step().entries());
        }
        var checkpoint = new GroupCheckpoint(state, 1 << 10);
        for (byte[] chunk = checkpoint.nextChunk(); chunk != null; chunk = checkpoint.nextChunk()) {
            pieces.add(chunk);
        }
        return pieces;
    }

    private static Attempt attempt(long birth, Write... writes) {
        var part = new Part(1, List.of(), List.of(), List.of(writes));
        return new Attempt(new TxId(3, 4, birth), 1, birth, 0, 0, List.of(part));
    }

    private static byte[] flush() throws ReflectiveOperationException {
        Method layOut = Class.forName("dev.hawser.replication.wal.Flush")
                .getDeclaredMethod("layOut", Slice.class, long.class, long.class, byte[].class);
        layOut.setAccessible(true);
        return ((ByteBuffer) layOut.invoke(null, Slice.of(new byte[200]), 1, 2, new byte[256])).array();
    }
}
