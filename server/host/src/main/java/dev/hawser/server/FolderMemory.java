package dev.hawser.server;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.runtime.ManualLoop;
import dev.hawser.replication.world.Disk;
import dev.hawser.server.peers.Progress;
import java.io.IOException;
import java.util.List;

/**
 * What a data folder remembers beside its logs and its directory, for a recovery.
 *
 * @param time the cluster time at which its server last ran, if that was a store
 * @param trustedAt a witness that has heard nothing since then remembers another disk of this server
 * @param stores what it has heard of the stores' logs
 * @param commits how far it has seen each data group commit
 */
public record FolderMemory(long time, long trustedAt, List<Heard> stores, List<Progress> commits) {
    /** A store has said at this cluster time that its log has so many flushes. */
    public record Heard(int store, long flushes, long time) {}

    /** Reads the files, and changes nothing. */
    public static FolderMemory on(Disk disk) throws IOException {
        // Only saving needs a loop.
        var unused = new ManualLoop();
        WitnessFile.Memory memory = new WitnessFile(disk, unused).load();
        return new FolderMemory(
                new ClockFile(disk, unused).load(),
                memory.trustedAt(),
                memory.heardByStore().entrySet().stream()
                        .map(heard -> new Heard(
                                heard.getKey(),
                                heard.getValue().flushes(),
                                heard.getValue().time()))
                        .toList(),
                memory.seenByGroup().values().stream()
                        .map(SeenCommits.Seen::progress)
                        .toList());
    }

    public void write(ByteWriter out) {
        out.writeVarint(time).writeVarint(trustedAt);
        out.writeList(
                stores,
                (Heard heard, ByteWriter list) ->
                        list.writeVarint(heard.store).writeVarint(heard.flushes).writeVarint(heard.time));
        out.writeList(commits, Progress::write);
    }

    public static FolderMemory read(ByteReader in) {
        return new FolderMemory(
                in.readVarint(),
                in.readVarint(),
                in.readList(list -> new Heard(list.readInt(), list.readVarint(), list.readVarint())),
                in.readList(Progress::read));
    }
}
