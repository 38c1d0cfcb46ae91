# The trainers' word shortens the wait for a lost machine
