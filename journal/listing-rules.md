# Listing 90,000 rules

`/api/v1/rules` took 9.4 s at 30,000 rules in 3,000 groups, and gave no answer in 30 s at 90,000. So nobody could see a rule's health at the fleet's size.
