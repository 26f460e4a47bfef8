package io.landfall.client;

/**
 * One partial of a stream.
 *
 * @param cursor resumes the stream after this one. Save it once the partial has been dealt with.
 */
public record FollowedPartial(Outcome.Partial partial, String cursor) {}
