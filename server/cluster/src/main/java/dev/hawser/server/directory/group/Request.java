package dev.hawser.server.directory.group;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.directory.Command;

/**
 * Asks the directory's leader to log a command. The answer is {@code Decided}.
 *
 * @param version the version of the sender's copy, and {@code knownRevision} the revision of its shares
 */
record Request(long number, long version, long knownRevision, Command command) implements Message {
    @Override
    public void write(ByteWriter out) {
        command.write(out.writeLong(number).writeVarint(version).writeVarint(knownRevision));
    }

    static Request read(ByteReader in) {
        return new Request(in.readLong(), in.readVarint(), in.readVarint(), Command.read(in));
    }
}
