package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.replication.log.Position;
import dev.hawser.replication.log.Reach;

/**
 * One replica's present wait for a leader, as it has reported it. An order to force the replica names this, so that a late copy cannot
 * strike in another outage, or long after the operator looked.
 *
 * @param id changes when the replica restarts, hears a leader, or is forced
 * @param reportedAtMicros by that replica's own clock
 * @param furthest in a report, how far the replica's log reaches. In an order, the furthest that any surveyed log reached
 * @param floor in a report, how far the replica knows its log to be committed. In an order, the highest of those and the group's floor in
 *     the gateway's directory, which a replica may be unable to read
 */
public record Outage(int server, int group, long id, long reportedAtMicros, Reach furthest, Position floor) {

    public Outage reaching(Reach further, Position groupsFloor) {
        return new Outage(server, group, id, reportedAtMicros, further, groupsFloor);
    }

    public void write(ByteWriter out) {
        out.writeVarint(server).writeVarint(group).writeLong(id).writeLong(reportedAtMicros);
        furthest.write(out);
        floor.write(out);
    }

    public static Outage read(ByteReader in) {
        return new Outage(in.readInt(), in.readInt(), in.readLong(), in.readLong(), Reach.read(in), Position.read(in));
    }
}
