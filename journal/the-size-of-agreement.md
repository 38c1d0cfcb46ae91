# The size of agreement
