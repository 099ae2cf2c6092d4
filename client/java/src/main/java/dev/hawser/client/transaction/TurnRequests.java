package dev.hawser.client.transaction;

import dev.hawser.client.connection.Connection;
import dev.hawser.client.shortcut.Shortcuts;
import dev.hawser.kernel.runtime.Loop;
import dev.hawser.kernel.wire.ToGateway;
import org.jspecify.annotations.Nullable;

/** Asks for turns and gives them back, by a shortcut where there is one. */
final class TurnRequests {
    /** A shortcut takes a short silence for a failure, so it is no way for a long upload. */
    private static final int MAX_SHORTCUT_BYTES = 64 << 10;

    private final Loop loop;
    private final Sender sender;
    private final Connection connection;
    private final Shortcuts shortcuts;

    TurnRequests(Loop loop, Sender sender, Connection connection, Shortcuts shortcuts) {
        this.loop = loop;
        this.sender = sender;
        this.connection = connection;
        this.shortcuts = shortcuts;
    }

    /** Returns a hot key that the call reads and writes before it has had a turn, or null. It would almost surely lose. */
    @Nullable
    Spot hotKeyOf(Call call) {
        if (call.turn == null && shortcuts.knowsHotKeys() && connection.isUp()) {
            for (Spot spot : call.submission().readAndWritten) {
                if (shortcuts.isHot(spot.share.id(), spot.key)) {
                    return spot;
                }
            }
        }
        return null;
    }

    /** Asks for the turn. The key that the call has lost on, if given, decides the way. */
    void ask(Call call, Turn turn, @Nullable Spot lostOn) {
        ToGateway.AskTurn ask =
                turn.ask(call, loop.nowMicros(), connection.probes().roundTripMicros(), sender.marginMicros(call));
        if (lostOn != null && call.submission().message.length <= MAX_SHORTCUT_BYTES) {
            shortcuts.ask(ask, lostOn.share.id(), lostOn.key);
        } else {
            shortcuts.endErrand(call.id);
            connection.send(ask);
        }
    }

    /** Must be called while the call is still in the stage that it entered when it asked. */
    void onGranted(Call call) {
        Spot spot = call.contested;
        if (spot != null
                && shortcuts.knowsHotKeys()
                && call.submission().readAndWritten.contains(spot)) {
            shortcuts.onGranted(spot.share.id(), spot.key, call.stageSinceMicros);
        }
    }

    void end(Call call) {
        if (call.turn != null && call.turn.end()) {
            shortcuts.send(call.id, new ToGateway.EndTurn(call.id).encode());
            shortcuts.endErrand(call.id);
        }
    }
}
