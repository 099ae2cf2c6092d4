package dev.hawser.server.directory;

import dev.hawser.kernel.bytes.ByteReader;

/** Replays what folders of formats 5 and 6 hold about a planner that moved shares for their load. Nothing writes these records any more. */
final class PastBalancing {
    private PastBalancing() {}

    static Command read(int kind, ByteReader in) {
        if (kind == 15) {
            boolean on = in.readBoolean();
            return new Command.Retired(state -> state.with(state.layout().withBalancing(on)));
        }
        var move = new Command.MoveShare(in.readInt(), in.readInt(), in.readInt());
        return new Command.Retired(state -> hasLapsed(move, state) ? state : move.applyTo(state));
    }

    private static boolean hasLapsed(Command.MoveShare move, DirectoryState state) {
        ShareEntry entry = state.directory().shares().get(move.share());
        return !state.layout().balancing()
                || (entry != null
                        && !entry.deleting()
                        && (entry.group() != move.from() || entry.movingTo() == move.to()));
    }
}
