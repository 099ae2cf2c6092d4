package dev.hawser.server.directory.group;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.directory.Command;

/**
 * Asks the directory's leader to log a command. The answer is {@code Decided}.
 *
 * @param version the version of the sender's copy, and {@code knownShares} how many shares that has
 */
record Request(long number, long version, int knownShares, Command command) implements Message {
    @Override
    public void write(ByteWriter out) {
        command.write(out.writeLong(number).writeVarint(version).writeVarint(knownShares));
    }

    static Request read(ByteReader in) {
        return new Request(in.readLong(), in.readVarint(), in.readInt(), Command.read(in));
    }
}
