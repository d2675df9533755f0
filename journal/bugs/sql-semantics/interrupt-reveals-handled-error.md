# A handoff revealed an error that a handler catches

A loop that catches `unique_violation` gave its client `23505` in 11 of 40 handoffs, and instead of `57014` in 28 of 30 timeouts.

An interrupt between the error and its handler skipped the handler, but returned that error instead of its own. It now returns the interrupt, so a handoff
runs the statement again. Test: `an_interrupt_reveals_no_error_that_a_handler_catches`.
