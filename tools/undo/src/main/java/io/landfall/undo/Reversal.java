package io.landfall.undo;

import io.landfall.api.Action;
import io.landfall.api.Before;
import io.landfall.api.Entry;
import io.landfall.api.Put;
import io.landfall.api.Write;

/// What an undo does to one key.
///
/// @param now what the key holds, at the revision that the undo checks
/// @param after has only the value that it is left with
public record Reversal(Key key, Entry now, Entry after, Action action) {
    /// No later writer may be in its way.
    static Reversal of(Key key, Write write, Entry now, boolean mayGoNegative) {
        return write.hasDelta() ? ofAdd(key, write, now, mayGoNegative) : ofPut(key, write, now);
    }

    /// The add's bounds are not kept. Most counters have a floor of 0, so that is kept unless this one had none.
    private static Reversal ofAdd(Key key, Write add, Entry now, boolean mayGoNegative) {
        if (!now.hasInt() || now.hasExpiry()) {
            throw changed(key, now);
        }
        long delta;
        long sum;
        try {
            delta = Math.negateExact(add.getDelta());
            sum = Math.addExact(now.getInt(), delta);
        } catch (ArithmeticException _) {
            throw new Refusal("it would take " + key + " past 64 bits");
        }
        if (sum < 0 && delta < 0 && add.getBefore().getInt() >= 0 && !mayGoNegative) {
            throw new Refusal("it would take " + key + " from " + now.getInt() + " to " + sum
                    + ", since what it added has been used. Add --allow-negative if that is right");
        }
        Action.Builder action = Action.newBuilder();
        action.getAddBuilder().setKey(key.key()).setDelta(delta);
        return new Reversal(key, now, Entry.newBuilder().setInt(sum).build(), action.build());
    }

    /// The key's expiry goes with its value, and what that would have given back is not given.
    private static Reversal ofPut(Key key, Write put, Entry now) {
        if (!holds(now, put) || now.hasExpiry() != put.hasExpiry()) {
            throw changed(key, now);
        }
        Before before = put.getBefore();
        Entry.Builder after = Entry.newBuilder();
        Action.Builder action = Action.newBuilder();
        Put.Builder back = Put.newBuilder().setKey(key.key()).setCancelExpiry(put.hasExpiry());
        switch (before.getValueCase()) {
            case TEXT ->
                action.setPut(back.setText(after.setText(before.getText()).getText()));
            case BYTES ->
                action.setPut(back.setBytes(after.setBytes(before.getBytes()).getBytes()));
            case INT -> action.setPut(back.setInt(after.setInt(before.getInt()).getInt()));
            case ABSENT -> action.getDeleteBuilder().setKey(key.key()).setCancelExpiry(put.hasExpiry());
            case VALUE_NOT_SET ->
                throw new Refusal("the changes no longer say what " + key + " held before it."
                        + " Give --backup with a backup that covers that time, in which that value has no expiry");
        }
        return new Reversal(key, now, after.build(), action.build());
    }

    private static boolean holds(Entry entry, Write write) {
        return switch (write.getValueCase()) {
            case TEXT -> entry.hasText() && entry.getText().equals(write.getText());
            case BYTES -> entry.hasBytes() && entry.getBytes().equals(write.getBytes());
            case INT -> entry.hasInt() && entry.getInt() == write.getInt();
            case DELETED, VALUE_NOT_SET -> entry.getValueCase() == Entry.ValueCase.VALUE_NOT_SET;
        };
    }

    /// Whoever may write the key may also use an undo's name for something else.
    private static Refusal changed(Key key, Entry now) {
        return new Refusal(key + " is no longer as it left it"
                + (now.getTransaction().isEmpty() ? "" : ", since " + now.getTransaction()));
    }
}
