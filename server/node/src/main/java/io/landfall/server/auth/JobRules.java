package io.landfall.server.auth;

import static io.landfall.core.model.Retention.USUAL_FEED_MILLIS;

import com.google.protobuf.Duration;
import com.google.protobuf.Message;
import io.grpc.Status;
import io.landfall.api.BackupRequest;
import io.landfall.api.ResumeRequest;
import io.landfall.api.Retention;
import io.landfall.security.Grant;
import io.landfall.server.common.ApiException;

/// The part of [Permissions] that says which of an administrator's requests the grants `backup` and `resume` allow.
/// Neither can change or delete any data.
final class JobRules {
    private static final Retention USUAL_FEED = Retention.newBuilder()
            .setFeed(Duration.newBuilder().setSeconds(USUAL_FEED_MILLIS / 1000))
            .build();

    private JobRules() {}

    static Grant.Level levelFor(Message request) {
        return switch (request) {
            // The other steps are a restore's.
            case BackupRequest step ->
                switch (step.getStepCase()) {
                    case DESCRIBE, ROWS_FROM, LOG_AFTER, OPEN_FROM, TAKE_CUT, BACKED_UP -> Grant.Level.BACKUP;
                    default -> Grant.Level.ADMIN;
                };
            // To call a cluster new is to found it.
            case ResumeRequest order when !order.getIsNew() -> Grant.Level.RESUME;
            default -> Grant.Level.ADMIN;
        };
    }

    /// Any other retention could delete something. So could this one, which the API ignores if the feed is on.
    static void requireOnlyStartsTheFeed(Retention retention) {
        if (!retention.equals(USUAL_FEED)) {
            throw new ApiException(
                    Status.Code.PERMISSION_DENIED, "a 'backup' token cannot change a retention; ask an administrator");
        }
    }
}
