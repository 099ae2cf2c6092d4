package example.yard;

import dev.hawser.AbortReason;
import dev.hawser.CommittedNotInViewException;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.RefusedException;
import dev.hawser.TransactionAbortedException;
import org.springframework.http.HttpStatus;
import org.springframework.http.ProblemDetail;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.RestControllerAdvice;

/** Tells the web client how a transaction ended, and so whether it may send its request again. */
@RestControllerAdvice(assignableTypes = SlotController.class)
class Outcomes {
    @ExceptionHandler
    ProblemDetail aborted(TransactionAbortedException e) {
        boolean guardFailed = e.reason() == AbortReason.GUARD_FAILED;
        return ProblemDetail.forStatus(guardFailed ? HttpStatus.PRECONDITION_FAILED : HttpStatus.CONFLICT);
    }

    @ExceptionHandler
    ProblemDetail refused(RefusedException e) {
        return ProblemDetail.forStatusAndDetail(HttpStatus.SERVICE_UNAVAILABLE, "Nothing was saved: " + e.reason());
    }

    @ExceptionHandler
    ProblemDetail unknown(OutcomeUnknownException e) {
        return ProblemDetail.forStatusAndDetail(HttpStatus.GATEWAY_TIMEOUT, "It may have been saved, as " + e.id());
    }

    @ExceptionHandler
    ResponseEntity<Void> savedButNotYetShown(CommittedNotInViewException e) {
        return ResponseEntity.accepted().build();
    }
}
