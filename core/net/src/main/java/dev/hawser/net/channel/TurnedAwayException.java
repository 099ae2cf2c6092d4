package dev.hawser.net.channel;

import java.io.IOException;

/** The other end turned the connection away, for the reason in the message. */
public final class TurnedAwayException extends IOException {
    private static final long serialVersionUID = 1;

    TurnedAwayException(String reason) {
        super(reason);
    }
}
