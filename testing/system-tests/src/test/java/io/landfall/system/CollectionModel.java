package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.landfall.api.Action;
import io.landfall.api.Change;
import io.landfall.api.Entry;
import io.landfall.api.Put;
import io.landfall.api.ScanRequest;
import io.landfall.api.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/// What a collection must hold at each revision, worked out from the parts that were sent and where they landed.
final class CollectionModel {
    private static final Comparator<ByteString> BY_BYTES = ByteString.unsignedLexicographicalComparator();

    private final List<Change> changes = new ArrayList<>();
    private final NavigableMap<ByteString, NavigableMap<Long, Entry>> versions = new TreeMap<>(BY_BYTES);

    /// Call in the order of the revisions.
    void land(long revision, String id, List<Action> actions) {
        assertThat(revision).as("the revision of %s, after the last", id).isEqualTo(revision() + 1);
        Change.Builder change = Change.newBuilder().setRevision(revision).setTransaction(id);
        for (Action action : actions) {
            Write write = toWrite(action);
            change.addWrites(write);
            Entry.Builder entry = Entry.newBuilder()
                    .setKey(write.getKey())
                    .setRevision(revision)
                    .setTransaction(id);
            switch (write.getValueCase()) {
                case TEXT -> entry.setText(write.getText());
                case BYTES -> entry.setBytes(write.getBytes());
                case INT -> entry.setInt(write.getInt());
                default -> entry.clearRevision().clearTransaction();
            }
            versions.computeIfAbsent(write.getKeyBytes(), _ -> new TreeMap<>()).put(revision, entry.build());
        }
        changes.add(change.build());
    }

    private Write toWrite(Action action) {
        Write.Builder write = Write.newBuilder();
        if (action.hasDelete()) {
            return write.setKey(action.getDelete().getKey()).setDeleted(true).build();
        }
        if (action.hasAdd()) {
            String key = action.getAdd().getKey();
            return write.setKey(key)
                    .setInt(at(key, revision()).getInt() + action.getAdd().getDelta())
                    .build();
        }
        Put put = action.getPut();
        switch (put.getValueCase()) {
            case TEXT -> write.setText(put.getText());
            case BYTES -> write.setBytes(put.getBytes());
            default -> write.setInt(put.getInt());
        }
        return write.setKey(put.getKey()).build();
    }

    long revision() {
        return changes.size();
    }

    Entry at(String key, long revision) {
        NavigableMap<Long, Entry> ofKey = versions.get(ByteString.copyFromUtf8(key));
        Map.Entry<Long, Entry> version = ofKey == null ? null : ofKey.floorEntry(revision);
        return version == null ? Entry.newBuilder().setKey(key).build() : version.getValue();
    }

    /// Whatever its limit.
    ///
    /// @param from the key that its page token names, or empty
    Stream<Entry> scan(ScanRequest request, ByteString from, long revision) {
        return versions.tailMap(from, true).keySet().stream()
                .filter(key -> key.startsWith(request.getPrefixBytes())
                        && BY_BYTES.compare(key, request.getStartBytes()) >= 0
                        && (request.getEnd().isEmpty() || BY_BYTES.compare(key, request.getEndBytes()) < 0))
                .map(key -> at(key.toStringUtf8(), revision))
                .filter(entry -> entry.getRevision() > 0);
    }

    List<Change> changes(long after, int most) {
        return changes.stream().skip(after).limit(most).toList();
    }
}
