/// Decides what follows each run of a client's function. Start at [FinishedRun].
///
/// It makes only the calls that any client could, with that client's rights, and has no thread, clock or chance
/// of its own. Its invariants:
///
/// 1. A request submits its content only under the attempt number in its own state. So a late copy of it cannot
///    land after a loss has been reported.
/// 2. The number rises only past an ID that the ledger shows as lost.
/// 3. Nothing is kept between requests, and every step is safe to repeat, at any node.
/// 4. A loss that the ledger did not decide is reported only once that ID is shut out.
/// 5. A decline stands for one attempt too. A call that may have sent one ends in an error only once that is shut out.
/// 6. The [Room] decides only when a function runs, and whether its call is refused as saturated.
package io.landfall.transact;
