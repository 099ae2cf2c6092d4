package dev.hawser.server.directory.group;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.wire.Bookmark;
import dev.hawser.kernel.wire.Message;
import dev.hawser.server.directory.Command;

/**
 * Asks the directory's leader to log a command. The answer is {@code Decided}.
 *
 * @param copy the bookmark of the sender's copy, and {@code knownRevision} the revision of its shares
 */
record Request(long number, Bookmark copy, long knownRevision, Command command) implements Message {
    @Override
    public void write(ByteWriter out) {
        copy.write(out.writeLong(number));
        command.write(out.writeVarint(knownRevision));
    }

    static Request read(ByteReader in) {
        return new Request(in.readLong(), Bookmark.read(in), in.readVarint(), Command.read(in));
    }
}
