# Four thousand workers
