package dev.hawser.server.gateway.lane;

import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.hub.ShareTap;

/** A share that a session holds, with the session's right to it. */
public record OpenShare(ShareEntry entry, ShareTap tap, boolean writable) {
    public int id() {
        return entry.id();
    }

    public int group() {
        return entry.group();
    }
}
