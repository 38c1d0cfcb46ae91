# A forecast that stopped early

Found in the review of 0.1.0. Cases: `shuffle/plan_stops_too_early`.

**How it showed.** On disks below the layout a real job sent 1.75 times the forecast.

**Cause.** `plan` averaged 4 to 12 epochs, which the first fill had paid for.

**Fix.** On such disks it lets one cycle of the scheme go by, and averages whole cycles after that. The case's 72 epochs, the cheap first ones among them, now come to 0.93 of the forecast.

**Cost.** More epochs to plan, on such disks only.

**Tests.** `test_on_disks_below_the_layout_the_forecast_is_of_a_job_that_has_settled`.
