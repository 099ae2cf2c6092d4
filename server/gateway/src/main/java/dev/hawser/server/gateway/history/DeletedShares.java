package dev.hawser.server.gateway.history;

import dev.hawser.kernel.history.HistoryRecord;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Chronicle;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.access.Identity;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the history of a deleted share from a token that may be meant for a later share of its name. That is any token once the name is used
 * again, and before that any that was issued after the deletion. To leave the share out would make a silent gap, so the whole page is refused.
 */
record DeletedShares(Exchange exchange, Identity identity) {
    void giveIfAllowed(ToProcess reply, Answer<ToProcess> answer) {
        List<ListedShare> shares =
                reply instanceof ToProcess.FeedPage page ? page.page().shares() : List.of();
        List<ListedShare> unlisted = new ArrayList<>(0);
        for (ListedShare share : shares) {
            if (!identity.mayReadEarlierShares(share.name())) {
                ShareEntry present = exchange.catalog.share(share.name());
                if (present != null && present.id() > share.id()) {
                    answer.fail(refusalOf(share));
                    return;
                } else if ((present == null || present.id() < share.id()) && !showsItAfterTheIssue(share, reply)) {
                    unlisted.add(share);
                }
            }
        }
        if (unlisted.isEmpty()) {
            answer.accept(reply);
            return;
        }
        exchange.catalog.readChronicle(
                exchange.routes.loop(),
                answer.after(chronicle -> unlisted.stream()
                        .filter(share -> !hasOutlastedTheIssue(share, chronicle))
                        .findFirst()
                        .ifPresentOrElse(share -> answer.fail(refusalOf(share)), () -> answer.accept(reply))));
    }

    /** This needs no chronicle, which a busy cluster soon forgets. */
    private boolean showsItAfterTheIssue(ListedShare share, ToProcess reply) {
        for (HistoryRecord record :
                HistoryRecord.readAll(((ToProcess.FeedPage) reply).page().records())) {
            if (record.timeOfDayMicros() >= identity.credential().issuedByMicros()) {
                for (HistoryRecord.Changes change = record.changes(); change.advance(); ) {
                    if (change.share() == share.id()) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** A share that this gateway has not heard of yet has only its creation there. One that the chronicle has forgotten is refused. */
    private boolean hasOutlastedTheIssue(ListedShare share, Chronicle chronicle) {
        long issuedAtMicros = identity.credential().issuedByMicros();
        return chronicle.events().stream()
                .filter(event -> event.share() != null && event.share().id() == share.id())
                .reduce((earlier, later) -> later)
                .filter(last -> last.comes() || last.at().timeOfDayMicros() >= issuedAtMicros)
                .isPresent();
    }

    private static Problem refusalOf(ListedShare share) {
        return new Problem(
                Problem.Code.FORBIDDEN,
                ("this part of the history has an earlier share named '%s', which was deleted. To read that takes the admin right on"
                                + " it, or a grant with a '*'. Begin at a moment after its deletion, with 'since' or a consumer that starts now")
                        .formatted(share.name()));
    }
}
